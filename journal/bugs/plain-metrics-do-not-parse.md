# Plain metrics did not parse, and some pages could be cached

**Found by:** the testers of outside services and of the door, models.

**How it showed.** `promtool` rejected `/metrics` for the type `info`. `/openapi.json` and a compact node's pages had no `Cache-Control`.

**Cause.** The body was OpenMetrics under either content type. The header was added to one group of routes.

**Fix.** The plain format gets its own types and family names. Every reply gets `no-store`, but the web page's files, which keep `no-cache`.

**Cost.** None.

**Test.** `in_plain_metrics_each_sample_follows_a_type_of_that_format_and_of_its_name`, `no_page_of_any_role_may_be_cached`; the script `plain_metrics_do_not_parse`.
