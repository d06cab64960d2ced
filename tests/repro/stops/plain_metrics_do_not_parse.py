"""/metrics calls itself Prometheus text 0.0.4 to a scraper that does not ask for OpenMetrics, but has `# TYPE ... info`, which that format lacks.
Prometheus's parser of it rejects the whole page: `promtool check metrics` says 'unknown metric type "info"'.

Promise D9; docs/reference/api.md says "Prometheus text". https://prometheus.io/docs/instrumenting/exposition_formats/ allows five types.
Cause: server/src/routes/node.rs, metrics, chooses the Content-Type by Accept, but always encodes OpenMetrics.

Expected: the body is of the format that its Content-Type names.
--control asks for OpenMetrics, as Prometheus does by default."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
accept = (
    "application/openmetrics-text;version=1.0.0" if "--control" in sys.argv else "text/plain;version=0.0.4"
)
_, body, headers = call(c.url("query0"), "GET", "/metrics", None, {"Accept": accept})
types = set(re.findall(r"^# TYPE \S+ (\S+)", body.decode(), re.M))
print(headers["Content-Type"], sorted(types))
strange = types - {"counter", "gauge", "histogram", "summary", "untyped"}
verdict(
    "0.0.4" in headers["Content-Type"] and bool(strange),
    f"text of version 0.0.4 has the types {sorted(strange)}",
)
