# The tests that the first fixes after 0.7.0 changed

An independent reading of the changes to existing tests between 759d12a5 and 8c03aebe. No strict case found a bug.

| Test | Verdict | What it has now | It fails without |
| --- | --- | --- | --- |
| `test_seats` | Easier | The script must also pass with only the guest's comparison out | `copy._decided` alone |
| `test_rebooted_keepers`, `test_rewound_rivals`, `test_voided_doubts`, `test_placed_transactions` | Easier | All seven cases run under both rules for erasing. Under the shipped one, nothing may be erased in 30 s | The hold |
| `test_restored_writer` | As strict | Its first run was already under the shipped rule | `verified`, as the test itself shows |
| `test_jobs` | Easier | A controller is killed once the jobs have stopped | `_keep_jobs_stopped` |
| `test_own_writes` | K295's fix needs the call | A read makes just one call, and none while it has the leader lease. The early freeze is back, beside the late one | The leader lease, except the early freeze, by whose end the read lease has run out |
| `test_from_inventory` | Easier | Each unit's program must be executable by all | The execute bit |
| `test_commits` | Easier | The rows of `(repairs)` must be the same before and after | The rule that a client's delete leaves that token alone |
| `test_gateway` | Easier | One wait, as before. The cache must first be sound, so that no older warning ends that wait | Not tried |
| `test_thin_links` | A wide filter | The lines that it passes over must be just those that were still arriving | Not tried |
| `test_vanished_bodies` | Needlessly easier | The old restore is back, beside the new | Not tried |
| `test_second_runs` | Easier | Rows of the migration's own epoch, beside those of a later one | Not tried |
| `test_inventory` | As strict | It also checks that a removed machine's key is gone | Not tried |
