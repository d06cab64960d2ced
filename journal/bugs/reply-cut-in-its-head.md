# A reply that is cut in its head is a final error in Python

**Found by:** a tester of the owners, a model.

**How it showed.** One broken connection raised `UnexpectedReply`, and was not retried.

**Cause.** `http.client` takes the end of the connection for the end of a head, or of a trailer.

**Fix.** A line without its end is a broken connection. So is cut JSON in a body that ends with its connection.

**Cost.** None.

**Tests.** `test_a_reply_that_is_cut_anywhere_is_retryable`. The script is `reply_cut_in_its_head_is_a_final_error`.

**On the way.** Refusing every reply with neither a length nor chunks would break proxies that speak HTTP/1.0.
