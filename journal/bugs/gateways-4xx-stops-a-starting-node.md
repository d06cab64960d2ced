# A gateway's 400 or 403 stopped a node that was starting

- **Found by** the fault checker.
- **Cause.** Any such status was taken for the store's refusal, which no wait can mend.
- **Fix.** Stores name an error in XML, and token services in JSON. After any other 4xx the node logs the page and tries again. A 401 or 403 stays final unless it is HTML, and so does a page that asks for HTTPS.
- **Cost.** A node whose `--endpoint` is some other web server now waits, and its log says to check that option.
- **Tests.** `a_starting_node_waits_out_a_gateways_page`, `a_starting_node_that_is_refused_exits_with_the_cause`.
