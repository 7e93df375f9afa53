# Proving the application's own way in

A switch tried the new site with the harness's credentials, through any guard that ran there. So it ended `done` at a site whose gateways were all down, or where the application's role had [another password](bugs/role-cannot-log-in.md).

Each guard now tells its controllers by which fronts it is reached, and a gateway which roles have logged in. A switch or a rehearsal is refused unless the new site has each that the writer has. `--accept-untried` overrides that, as for a cold standby that a hook starts. A way back and a failover are never refused for it.

| Option for passwords | Why not, or why |
| --- | --- |
| Compare the sites' hashes | Each site has its own salt, and only a superuser may read them. |
| Have the gateway log in as the role | It passes SCRAM through, and never learns a password. |
| Refuse only after a login has failed at the standby | An application that runs only at the writer never tries one. |
| Sample `pg_stat_activity` at both sites | It misses short sessions, and an old one says nothing of today's password. |
| **A gateway wants a recent login, and Django tries its own** | It proves the password and `pg_hba.conf` as the application meets them. |

A role counts at the writer while it has a session, and for five minutes after. A login at the standby counts for an hour, so a password that is changed within that hour is missed.

A plain use of the library has no front. Nothing tells a web server from a job, and a job runs only at the writer. For the same reason a Django process counts only once a load balancer has probed it.

If no controller at the writer answers, the switch is refused. It [first went ahead](bugs/switch-went-to-a-site-with-no-application.md), since it needs only the writer's scribe.

**Cost.** Whoever runs the application only at the writer must log in once through the standby's gateway before a switch.

**Tests.** tests/simulation/test_untried_ways.py, and the tests named `test_no_switch_goes_to_a_site_...` in tests/adoption/test_like_postgres.py and test_django.py.
