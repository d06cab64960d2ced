# Prometheus alert rules for nodes scraped as the job "rootline". docs/operating/operating.md says what to do about each.
groups:
  - name: rootline
    rules:
      - alert: RootlineNodeDown
        expr: up{job="rootline"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: RootlineNodeNotReady
        expr: rootline_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use the object store. Its log has the cause."

      - alert: RootlineRoleMissing
        expr: |
          (
            label_replace(vector(1), "role", "ingest", "", "")
              or label_replace(vector(1), "role", "query", "", "")
              or label_replace(vector(1), "role", "compact", "", "")
          ) unless on (role) rootline_ready == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No {{ $labels.role }} node is ready."

      - alert: RootlineDamagedObject
        expr: sum by (instance) (rate(rootline_http_errors_total{code="corrupt"}[10m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} met an object that is damaged on every reread. Its log names it."

      - alert: RootlineAppendsGivenUp
        expr: time() - max by (tree) (rootline_tree_recovered_timestamp_seconds) < 3600
        labels: { severity: critical }
        annotations:
          summary: "A recovery has given up appends to {{ $labels.tree }}. `rootline status` says which."

      - alert: RootlineTreeDue
        expr: min by (tree) (rootline_tree_due_seconds)
        labels: { severity: warning }
        annotations:
          summary: "Its policy prunes or drops {{ $labels.tree }} in {{ $value | humanizeDuration }}. `rootline retain {{ $labels.tree }} --forever` keeps it."

      - alert: RootlineRequestsFailing
        expr: |
          sum by (instance) (rate(rootline_http_requests_total{route=~"/v1/.*", status=~"5.."}[5m]))
            / sum by (instance) (rate(rootline_http_requests_total{route=~"/v1/.*"}[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests to {{ $labels.instance }} fail."

      - alert: RootlineOverloaded
        expr: |
          sum by (instance) (rate(rootline_http_errors_total{code="overloaded"}[5m]))
            / sum by (instance) (rate(rootline_http_requests_total{route=~"/v1/.*"}[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its requests with 429."

      - alert: RootlineAppendsSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (
            rate(rootline_http_request_seconds_bucket{route="/v1/trees/{tree}/nodes", status="200"}[5m])
          )) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of acknowledgements is {{ $value | humanizeDuration }}."

      - alert: RootlinePathsSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (
            rate(rootline_http_request_seconds_bucket{route="/v1/trees/{tree}/nodes/{id}/path", status="200"}[5m])
          )) > 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of paths is {{ $value | humanizeDuration }}."

      - alert: RootlinePacksBehind
        expr: rootline_pack_lag_milliseconds > 120000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees levels that are over two minutes behind. Add compact nodes."

      - alert: RootlineJobGivenUp
        expr: time() - max by (tree) (rootline_tree_job_given_up_timestamp_seconds) < 86400
        labels: { severity: warning }
        annotations:
          summary: "The levels of {{ $labels.tree }} go on without a job that kept failing. Keep the compact nodes' logs."

      - alert: RootlineListingStalled
        expr: increase(rootline_stalled_listings_total[1h]) > 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot list a folder to its end. Expire the bucket's delete markers."

      - alert: RootlineMergesBehind
        expr: rootline_merge_lag_milliseconds > 60000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has left appends unmerged for over a minute."

      - alert: RootlineAppendsHeldBack
        expr: rate(rootline_backlog_refusals_total[5m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses appends because compaction is behind."

      - alert: RootlineStoreFailing
        expr: |
          rate(rootline_store_errors_total[5m])
            / (rate(rootline_store_reads_total[5m]) + rate(rootline_store_writes_total[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the store requests of {{ $labels.instance }} fail."

      - alert: RootlineSecretsUnusable
        expr: rootline_unusable_secrets > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use a changed token file or certificate, and keeps the old one."

      - alert: RootlineMemoryOverBudget
        expr: rootline_memory_resident_bytes > rootline_memory_budget_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanize1024 }}B, which is more than its --memory."

      - alert: RootlinePanicked
        expr: increase(rootline_panics_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} met a bug. Keep its log."
