# Every controller reports its own view, so each rule combines them into one alert.
groups:
  - name: siteswitch
    rules:
      - alert: SiteswitchNoWriter
        expr: max(siteswitch_site_takes_writes) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No controller sees a site that accepts writes.
          action: Run `siteswitch status`. It names the scribe or the store that the writer lacks. If the writer is gone, follow "Emergency" in the runbook.

      - alert: SiteswitchArmedFailover
        expr: max by (cause) (siteswitch_disarmed{cause=~"fired|declined"}) == 1
        labels: { severity: page }
        annotations:
          summary: "The armed failover has {{ $labels.cause }}, and is disarmed."
          action: Run `siteswitch status` and `siteswitch history`, then follow "An armed failover" in the runbook. `arm` or `disarm` ends this alert.

      - alert: SiteswitchDisarmed
        expr: max by (cause) (siteswitch_disarmed{cause!~"fired|declined"}) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "No failover is armed any more ({{ $labels.cause }})."
          action: Run `siteswitch arm` once the work has ended, or `siteswitch disarm` to leave it off.

      - alert: SiteswitchSiteNotReady
        expr: max by (site) (siteswitch_site_ready) == 0 unless on (site) siteswitch_site_state{state=~"fenced|rejoining"} == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.site }} could not take every kind of write and read."
          action: Run `siteswitch check`, which names the cause and its fix.

      - alert: SiteswitchWarnings
        expr: min by (site) (siteswitch_site_warnings) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.site }} has a dead node or an unsafe setting."
          action: Run `siteswitch check`, which names it and its fix.

      - alert: SiteswitchRequestsFailing
        expr: >-
          sum by (place, operation) (rate(siteswitch_guard_requests_total{outcome=~"unavailable|unknown"}[2m]))
          / sum by (place, operation) (rate(siteswitch_guard_requests_total[2m])) > 0.01
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of the guards' {{ $labels.operation }} requests fail at {{ $labels.place }}."
          action: Run `siteswitch status`, then `siteswitch check`.

      - alert: SiteswitchNoController
        expr: absent(siteswitch_places_answering)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No controller answers, so nobody can fail over.
          action: Start a controller at each site.

      - alert: SiteswitchPlaceSilent
        expr: min(siteswitch_places_answering) < min(siteswitch_places)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: A place does not answer. Losing another would stop writes.
          action: Run `siteswitch status` to see which, then restore its keepers or its links.

      - alert: SiteswitchStoreBehind
        expr: max by (site, store) (siteswitch_store_behind_seconds) > 30
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.store }} in {{ $labels.site }} is more than 30 s behind."
          action: A failover would lose what it lacks. Run `siteswitch check`, and look at the link and that store.

      - alert: SiteswitchLagUnknown
        expr: max by (site, store) (siteswitch_store_lag_known) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The lag of {{ $labels.store }} in {{ $labels.site }} cannot be measured."
          action: Look at that site's auditors and that store.

      - alert: SiteswitchSiteFenced
        expr: max by (site) (siteswitch_site_state{state=~"fenced|rejoining"}) == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.site }} has not rejoined, so there is no standby."
          action: Run `siteswitch rejoin` once the site is back, unless `siteswitch status` shows that one is running.

      - alert: SiteswitchJournalFilling
        expr: predict_linear(siteswitch_keeper_room_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.keeper }} will be full within 6 hours, and writes may then be refused."
          action: Give it more disk, bring the other site back, or run `siteswitch reconcile --give-up-on` that site.

      - alert: SiteswitchOpenFindings
        expr: max(siteswitch_open_findings) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: Keys are still lost or unavailable.
          action: Run `siteswitch report`, then `siteswitch reconcile`.

      - alert: SiteswitchConflicts
        expr: max(siteswitch_conflicts) > 0
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: Stranded writes wait for a choice.
          action: Run `siteswitch conflicts list`.

      - alert: SiteswitchNotRehearsed
        expr: time() - max(siteswitch_rehearsal_passed_timestamp_seconds) > 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: No rehearsal of a switch has passed for a week.
          action: Run `siteswitch rehearse`, and mend what it names. `siteswitch history` has the earlier ones.

      - alert: SiteswitchNodeDown
        expr: up{job=~"siteswitch|lorewiki"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The node at {{ $labels.instance }} does not answer."
          action: Start it. It catches up by itself.
