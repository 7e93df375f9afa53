# Leads on adopted tables that needed no change

These were settled by reading the code, and were not run again.

| Lead | Verdict |
| --- | --- |
| A Graphile Worker that had started at the standby ran no job after a switch. | In release 0.17.3, `getTaskDetails` inserts the worker's task names once, and keeps the promise of that even if it is rejected. The standby rightly refuses the insert with 25006, as a replica would. So the worker must start at the writer, which `siteswitch run` sees to. |
| A request that began before a move fills the application's cache after the gateway has emptied it. | It fills the old writer's cache. That site now gets no traffic, and its cache is emptied again when the writes come back, since each move begins an era. If the standby is given traffic against the manual, the lead stands. |
| `adopt` and a move both come between two sites' runs of SQL that converts a column, and the values are converted twice. | The manual has the second site run only the definitions, or go through `--migrations`, which refuses at the writer. An `UPDATE` that is sent to the writer a second time cannot be told from a new one, and plain PostgreSQL would apply it too. |
