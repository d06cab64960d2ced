# Who may acknowledge a batch

## The problem

Both clients followed `Rootline-Route` with the token, and took any 200 as durable. With a small web server at a node's advertised address, `import`
reported three nodes saved into a tree that stayed empty. Behind a port-forward `127.0.0.1:7401` is just such an address, and often another cluster.

These are two faults. A false acknowledgement can also come from a given URL. A token is lost before any reply can be checked.

## Acknowledgements

| option | outcome |
|---|---|
| check that the body is `{}` | the server in the report answered exactly that |
| a cluster id in each reply | says nothing of the batch, or of a tree that was dropped and created again |
| a hash of the body | the same nodes may be resent in other bytes, and it costs a pass over each batch on both sides |
| **a header with the tree, its incarnation and the ids** | the engine has them all at hand. The body stays `{}` for old programs |

A wrong receipt is retryable, since a load balancer may lead to the right place next time. The price is that 0.3.0's clients cannot write to 0.2.0.
Accepting a missing receipt from given URLs would have kept that working, and kept the fault.

## Hints

None of the rejected options was built; each fails on a case that can be named.

| option | fails when |
|---|---|
| ignore hints | never, but most appends then cross the network twice |
| follow only the URLs in `/v1/status` | the address is right in the cluster and wrong at the client, which is the reported case |
| ask the address for a cluster id | a restored copy of the bucket has the same one |
| an HMAC of a challenge, keyed by the client's token | the cluster is open. It also lets anyone guess tokens offline |
| prove the address once | the member dies and something else binds its port |
| **a secret for each process, vouched for by a given node, and asked on each connection** | someone relays the challenge to the real member. That needs TLS |

In the first version the given node fetched the member's answer from the route without a token, and passed on whatever came. If a stranger held the
address for the node too, as when it takes a dead member's port before the roster changes, both would hear the same `{}` and call it proven. Now the
member must name the tree's incarnation, over the route between nodes.

The proof runs behind the calls, which go to the given nodes meanwhile. Waiting for it would make a silent hint cost a timeout. It takes two or three
small requests for each client and member, and one more round trip for each new connection. Failed tries back off from 1 s to 60 s.

## Drops

Not retrying a `DELETE` would not help, since the first attempt can be the late one. The client reads the incarnation once and names it in every attempt.
The command line reads it before it asks "are you sure?".
