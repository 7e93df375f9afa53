# No alert fired for a site that was left rejoining

**Found by** an independent check of the commands (K206).

**How it showed.** A rejoin broke off. With those metrics held for two days, nothing fired.

**Cause.** One rule excused `rejoining`, and the other matched only `fenced`.

**Fix.** `SiteswitchSiteFenced` matches both.

**Cost.** A rebuild that takes over 30 minutes opens a ticket.

**Test.** `deploy/prometheus/alerts.test.yml`, which tests/cli/test_deploy.py runs.
