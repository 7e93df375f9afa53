# An application remembered a user whom the other site had deleted

**Found by** following the gateway's manual with Keycloak.

**How it showed.** A user was deleted at west. After the switch back, she logged in at east.

**Cause.** The steps kept the application running at both sites. Keycloak keeps users in its own memory, and nothing evicts them at the standby.

**Fix.** The steps start the application through `siteswitch run`, which starts it afresh after each move. Its start then adds to the pause: 19 s for Keycloak, in the run that found this.

**Test.** `test_by_the_manual_s_steps_an_application_remembers_no_row_that_the_other_site_deleted`, in tests/adoption/test_like_postgres.py. It uses a small program in place of Keycloak.
