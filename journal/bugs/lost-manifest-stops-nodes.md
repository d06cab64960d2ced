# A lost manifest stops the nodes that had read it

No promise was weakened, and nothing is changed.

- **Raised by** a model that read the promises: the sentence is new, and might have weakened one.
- **Checked.** With a partition's manifest deleted under running nodes, the query node of 0.4.0 exits just as today's does. Its promises said so too, in another row: a node stops if a manifest has gone back.
- **Why it stays.** A watermark that shows the manifest too old could tell such a node to answer `corrupt` and go on, as one that has not read it lately does. But a tree that is being put back object by object looks the same, and the node would go on answering from its cache.
  With the default `--replica-lag` a partition also has no watermark for its first 15 minutes.
