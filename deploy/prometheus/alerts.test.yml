# promtool test rules alerts.test.yml
rule_files: [alerts.yml]

tests:
  - name: a switch's pause and a passing lag page nobody
    interval: 10s
    input_series:
      - { series: 'siteswitch_site_takes_writes{site="east"}', values: 1x6 0x60 }
      - { series: 'siteswitch_site_takes_writes{site="west"}', values: 0x11 1x55 }
      - { series: 'siteswitch_store_behind_seconds{site="west", store="blobs"}', values: 45x6 0x60 }
      - { series: siteswitch_places_answering, values: 3x66 }
      - { series: siteswitch_places, values: 3x66 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: [] }

  - name: a lost writer pages, and an unknown lag is not taken for a small one
    interval: 1m
    input_series:
      - { series: 'siteswitch_site_takes_writes{site="east"}', values: 0x10 }
      - { series: 'siteswitch_store_lag_known{site="west", store="rows"}', values: 0x10 }
      - { series: 'siteswitch_store_behind_seconds{site="west", store="blobs"}', values: 0+60x10 }
      - { series: siteswitch_places_answering, values: 2x10 }
      - { series: siteswitch_places, values: 3x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="SiteswitchNoWriter"}', value: 1 }
          - { labels: '{alertname="SiteswitchPlaceSilent"}', value: 1 }
          - { labels: '{alertname="SiteswitchStoreBehind"}', value: 1 }
          - { labels: '{alertname="SiteswitchLagUnknown"}', value: 1 }

  - name: work left after a failover raises tickets, and silence pages
    interval: 1m
    input_series:
      - { series: 'siteswitch_site_state{site="east", state="fenced"}', values: 1x1500 }
      - { series: siteswitch_open_findings, values: 9x1500 }
      - { series: siteswitch_conflicts, values: 2x1500 }
      - { series: siteswitch_keeper_room_bytes, values: 1800-1x1500 }
      - { series: 'up{job="siteswitch", instance="keeper"}', values: 0x1500 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - { labels: '{alertname="SiteswitchSiteFenced"}', value: 1 }
          - { labels: '{alertname="SiteswitchOpenFindings"}', value: 1 }
          - { labels: '{alertname="SiteswitchConflicts"}', value: 1 }
          - { labels: '{alertname="SiteswitchJournalFilling"}', value: 1 }
          - { labels: '{alertname="SiteswitchNodeDown"}', value: 1 }
          - { labels: '{alertname="SiteswitchNoController"}', value: 1 }

  - name: a standby that is not ready pages, unless it is known to be away, and a store's dead node opens a ticket
    interval: 1m
    input_series:
      - { series: 'siteswitch_site_ready{site="east"}', values: 0x15 }
      - { series: 'siteswitch_site_state{site="east", state="rejoining"}', values: 1x15 }
      - { series: 'siteswitch_site_ready{site="west"}', values: 0x15 }
      - { series: 'siteswitch_site_warnings{site="west"}', values: 1x15 }
      - { series: siteswitch_places_answering, values: 3x15 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="SiteswitchSiteNotReady", site="west"}', value: 1 }
          - { labels: '{alertname="SiteswitchWarnings", site="west"}', value: 1 }

  - name: writes that fail page, and keys that are not found do not
    interval: 10s
    input_series:
      - { series: 'siteswitch_guard_requests_total{place="east", operation="put", outcome="ok"}', values: 0+70x60 }
      - { series: 'siteswitch_guard_requests_total{place="east", operation="put", outcome="unavailable"}', values: 0+30x60 }
      - { series: 'siteswitch_guard_requests_total{place="east", operation="read", outcome="declined"}', values: 0+30x60 }
      - { series: 'siteswitch_guard_requests_total{place="east", operation="read", outcome="unavailable"}', values: 0x60 }
      - { series: siteswitch_places_answering, values: 3x60 }
    promql_expr_test:
      - expr: count by (alertname, operation) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SiteswitchRequestsFailing", operation="put"}', value: 1 }

  - name: a week without a rehearsal opens a ticket, whichever site's controller knows of the last
    interval: 1m
    input_series:
      - { series: 'siteswitch_rehearsal_passed_timestamp_seconds{place="east"}', values: -900000x20 }
      - { series: 'siteswitch_rehearsal_passed_timestamp_seconds{place="west"}', values: -604200x20 }
      - { series: siteswitch_places_answering, values: 3x20 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="SiteswitchNotRehearsed"}', value: 1 }

  - name: an armed failover that declines pages at once, though only the standby knows, and a switch opens a ticket
    interval: 1m
    input_series:
      - { series: 'siteswitch_disarmed{place="east", cause="declined"}', values: 0x20 }
      - { series: 'siteswitch_disarmed{place="west", cause="declined"}', values: 0 0 1 1 0x16 }
      - { series: 'siteswitch_disarmed{place="west", cause="moved"}', values: 0x4 1x15 }
      - { series: siteswitch_places_answering, values: 3x20 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: [] }
      - expr: count by (alertname, cause, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="SiteswitchArmedFailover", cause="declined", severity="page"}', value: 1 }]
      - expr: count by (alertname, cause, severity) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples: [{ labels: '{alertname="SiteswitchDisarmed", cause="moved", severity="ticket"}', value: 1 }]

  - name: a site whose rejoin has broken off opens a ticket
    interval: 1m
    input_series:
      - { series: 'siteswitch_site_state{site="east", state="fenced"}', values: 1x10 0x30 }
      - { series: 'siteswitch_site_state{site="east", state="rejoining"}', values: 0x10 1x30 }
    promql_expr_test:
      - expr: count by (site) (ALERTS{alertname="SiteswitchSiteFenced", alertstate="firing"})
        eval_time: 35m
        exp_samples: [{ labels: '{site="east"}', value: 1 }]
