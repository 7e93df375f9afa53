# What the fixes since 0.6.0 leave of their kinds

- An application that passes no connection to `expect_read` may read from a deposed primary through a separate pooler, or on a connection made to it after the takeover.
- A restore of a dump without the harness's schema [passes for a migration](../bugs/restore-undoes-a-constraint.md) if it breaks off when it has dropped only the application's triggers, policies or unique indexes.
- Code that an owner adds while the harness plans a statement [runs as the harness](../bugs/definitions-that-race-a-plan.md). Some generated values [have no digest](../bugs/replaced-generating-function.md), and are not compared.
