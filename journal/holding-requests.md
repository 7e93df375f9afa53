# Holding requests at the balancer

**The problem.** A client that follows no redirect sees a planned switch as a failed write. Hooks ran only before the drain and after the switch, so one that held requests would have held them for the whole drain, and uncounted.

**The gate.** The scribe drains and fences by itself, and the controller runs the hooks. With `pause` hooks, the scribe now stops between the two until the controller's next `Inherit` opens or shuts the gate. The wait comes out of the allowed pause. A switch without such hooks sends the gate open, and takes no longer than before.

| Way to hold at HAProxy | Verdict |
| --- | --- |
| `set maxconn frontend` | It stops only new connections, and reads with them. |
| Queue at the servers | A queued request has chosen its backend already, by the old writer's health. |
| **A Lua action that sleeps** | Chosen, and the only one built. It runs before the backend is chosen, and ends at a deadline if no controller is left. |

The hooks are webhooks to a frontend of HAProxy's own, so no script is installed and no admin socket faces the network. The checks take about a second to find the new writer, so `resume` sets their state before it lets the writes go.

**Longer hooks.** A failover must answer within five minutes, so its `before` hooks still get only 60 s together.

**Tests.** tests/simulation/test_pause_hooks.py, and tests/cli/test_hooks.py with a real HAProxy.
