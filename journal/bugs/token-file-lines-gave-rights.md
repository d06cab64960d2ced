# A typo in a token file gave rights

**Found by:** a tester of tokens, the HTTP API and the page, a model.

**How it showed.** A lone `#` in the admin file was an admin token, and `Bearer #` dropped a tree (`comment_in_a_token_file_is_a_token`). `TOKEN name=a,trees=a-*` was unlimited (`comma_in_a_token_line_lifts_its_limit`).

**Cause.** `parse_line` took any printable word for a secret, and any word after `name=` for a name.

**Fix.** A line that begins with `#` is a comment. The same mistake made tokens of `---`, `//old`, `[team-a]`, `team-a:`, `${TOKEN}` and `TOKEN,tree=a`, and `trees=a, name=team b` gave the tree `b`. All of these are refused now.

We weighed allowing only the characters of RFC 6750. That would have locked out tokens from password managers, and still have taken `//old` and `---`. So the rule goes by a token's start and by the signs that part options.

**Cost.** A token that begins with other punctuation, or holds `,`, `;` or an inner `=`, must be replaced. That includes one random Base64 token in a thousand. The node names the line.

**Test.** `a_comment_is_no_token`, `no_line_gives_more_than_it_seems_to` and `tokens_as_programs_make_them_are_taken`. An older test wanted `# tokens` refused; it is a comment now, and gives no right.
