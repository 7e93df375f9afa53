# What the fixes since 0.6.0 leave of their kinds

- An application that passes no connection to `expect_read` may read from a deposed primary through a separate pooler, or on a connection made to it after the takeover.
- A restore of a dump without the harness's schema [passes for a migration](../bugs/restore-undoes-a-constraint.md) if it breaks off when it has dropped only the application's triggers, policies or unique indexes.
- Three fixes of access were drafted and never run. A revision would carry a digest of each generated value, for the standby to compare. A CHECK that no longer holds would be set aside while its row is placed, and come back `NOT VALID`. A switch would compare the attributes and memberships of the roles that both sites have.
