# promtool test rules alerts.test.yml. Each case lists every alert that fires after 20 minutes.
rule_files: [alerts.yml]
tests:
  - name: a node just inside every threshold
    interval: 1m
    input_series:
      - series: 'rootline_ready{instance="ingest", role="ingest"}'
        values: 1x20
      - series: 'rootline_ready{instance="query", role="query"}'
        values: 1x20
      - series: 'rootline_ready{instance="compact", role="compact"}'
        values: 1x20
      - series: 'up{job="rootline", instance="n"}'
        values: 1x20
      - series: 'rootline_http_requests_total{instance="n", route="/v1/trees/{tree}/nodes", status="200"}'
        values: 0+1000x20
      - series: 'rootline_http_requests_total{instance="n", route="/v1/trees", status="503"}'
        values: 0+5x20
      - series: 'rootline_http_errors_total{instance="n", code="corrupt"}'
        values: 0x20
      - series: 'rootline_http_errors_total{instance="n", code="overloaded"}'
        values: 0+40x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes", status="200", le="1.0"}'
        values: 0+995x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes", status="200", le="2.0"}'
        values: 0+1000x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes", status="200", le="+Inf"}'
        values: 0+1000x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes/{id}/path", status="200", le="5.0"}'
        values: 0+995x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes/{id}/path", status="200", le="10.0"}'
        values: 0+1000x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes/{id}/path", status="200", le="+Inf"}'
        values: 0+1000x20
      - series: 'rootline_pack_lag_milliseconds{instance="n"}'
        values: 110000x20
      - series: 'rootline_merge_lag_milliseconds{instance="n"}'
        values: 50000x20
      - series: 'rootline_backlog_refusals_total{instance="n"}'
        values: 7x20
      - series: 'rootline_store_reads_total{instance="n"}'
        values: 0+900x20
      - series: 'rootline_store_writes_total{instance="n"}'
        values: 0+100x20
      - series: 'rootline_store_errors_total{instance="n"}'
        values: 0+40x20
      - series: 'rootline_unusable_secrets{instance="n"}'
        values: 0x20
      - series: 'rootline_memory_budget_bytes{instance="n"}'
        values: 1000x20
      - series: 'rootline_memory_resident_bytes{instance="n"}'
        values: 900x20
      - series: 'rootline_panics_total{instance="n"}'
        values: 0x20
      - series: 'rootline_tree_recovered_timestamp_seconds{instance="n", tree="t"}'
        values: -2500x20
      - series: 'rootline_tree_job_given_up_timestamp_seconds{instance="n", tree="t"}'
        values: -85300x20
      - series: 'rootline_tree_due_seconds{instance="n", tree="t"}'
        values: 3600x10 stale
    promql_expr_test:
      - expr: count by (alertname, instance, role) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: a node just past every threshold
    interval: 1m
    input_series:
      - series: 'rootline_ready{instance="ingest", role="ingest"}'
        values: 1x20
      - series: 'rootline_ready{instance="query", role="query"}'
        values: 1x20
      - series: 'rootline_ready{instance="compact", role="compact"}'
        values: 1x20
      - series: 'up{job="rootline", instance="n"}'
        values: 0x20
      - series: 'rootline_http_requests_total{instance="n", route="/v1/trees/{tree}/nodes", status="200"}'
        values: 0+1000x20
      - series: 'rootline_http_requests_total{instance="n", route="/v1/trees", status="503"}'
        values: 0+20x20
      - series: 'rootline_http_errors_total{instance="n", code="corrupt"}'
        values: 0x15 1x4
      - series: 'rootline_http_errors_total{instance="n", code="overloaded"}'
        values: 0+60x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes", status="200", le="1.0"}'
        values: 0+900x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes", status="200", le="2.0"}'
        values: 0+1000x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes", status="200", le="+Inf"}'
        values: 0+1000x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes/{id}/path", status="200", le="5.0"}'
        values: 0+900x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes/{id}/path", status="200", le="10.0"}'
        values: 0+1000x20
      - series: 'rootline_http_request_seconds_bucket{instance="n", route="/v1/trees/{tree}/nodes/{id}/path", status="200", le="+Inf"}'
        values: 0+1000x20
      - series: 'rootline_pack_lag_milliseconds{instance="n"}'
        values: 130000x20
      - series: 'rootline_merge_lag_milliseconds{instance="n"}'
        values: 70000x20
      - series: 'rootline_backlog_refusals_total{instance="n"}'
        values: 0+1x20
      - series: 'rootline_store_reads_total{instance="n"}'
        values: 0+900x20
      - series: 'rootline_store_writes_total{instance="n"}'
        values: 0+100x20
      - series: 'rootline_store_errors_total{instance="n"}'
        values: 0+60x20
      - series: 'rootline_unusable_secrets{instance="n"}'
        values: 1x20
      - series: 'rootline_memory_budget_bytes{instance="n"}'
        values: 1000x20
      - series: 'rootline_memory_resident_bytes{instance="n"}'
        values: 1100x20
      - series: 'rootline_panics_total{instance="n"}'
        values: 0x15 1x4
      - series: 'rootline_tree_recovered_timestamp_seconds{instance="n", tree="t"}'
        values: 0x20
      - series: 'rootline_tree_job_given_up_timestamp_seconds{instance="n", tree="t"}'
        values: -85100x20
      - series: 'rootline_tree_due_seconds{instance="n", tree="t"}'
        values: 0x20
      - series: 'rootline_stalled_listings_total{instance="n"}'
        values: 0+1x20
    promql_expr_test:
      - expr: count by (alertname, instance, role) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="RootlineNodeDown", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineDamagedObject", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineRequestsFailing", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineOverloaded", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlinePacksBehind", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineMergesBehind", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineListingStalled", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineAppendsHeldBack", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineStoreFailing", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineSecretsUnusable", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineMemoryOverBudget", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlinePanicked", instance="n"}', value: 1 }
          - { labels: '{alertname="RootlineAppendsGivenUp"}', value: 1 }
          - { labels: '{alertname="RootlineJobGivenUp"}', value: 1 }
          - { labels: '{alertname="RootlineTreeDue"}', value: 1 }
          - { labels: '{alertname="RootlineAppendsSlow"}', value: 1 }
          - { labels: '{alertname="RootlinePathsSlow"}', value: 1 }

  - name: the only compact node is stuck at start-up, and no query node runs
    interval: 1m
    input_series:
      - series: 'rootline_ready{instance="ingest", role="ingest"}'
        values: 1x20
      - series: 'rootline_ready{instance="compact", role="compact"}'
        values: 0x20
    promql_expr_test:
      - expr: count by (alertname, instance, role) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="RootlineNodeNotReady", instance="compact", role="compact"}', value: 1 }
          - { labels: '{alertname="RootlineRoleMissing", role="compact"}', value: 1 }
          - { labels: '{alertname="RootlineRoleMissing", role="query"}', value: 1 }

  - name: one of two ingest nodes is stuck, and the query node has just restarted
    interval: 1m
    input_series:
      - series: 'rootline_ready{instance="ingest", role="ingest"}'
        values: 1x20
      - series: 'rootline_ready{instance="stuck", role="ingest"}'
        values: 0x20
      - series: 'rootline_ready{instance="query", role="query"}'
        values: 1x18 0 0
      - series: 'rootline_ready{instance="compact", role="compact"}'
        values: 1x20
    promql_expr_test:
      - expr: count by (alertname, instance, role) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="RootlineNodeNotReady", instance="stuck", role="ingest"}', value: 1 }
