# The quicker takeovers waited for three seeds

[These changes](failing-nodes.md) settle a deposed primary's writes sooner, stop asking a replaced scribe, and replace a crawling one whatever its rhythm. Another is for [an absent cache node](absent-cache.md).
At first we left them all out, because three of the simulator's seeds failed, each at some step of the work. An expected failure for one, with the other two passing by luck, would have hidden whatever they had found.

We ran 112 and 186 at each earlier commit of the work, and traced all three where they failed. None came from the changes, which had only moved their timing.

| Seed | What it had found |
| --- | --- |
| 112 | [A restart that was announced twice](bugs/restart-announced-twice.md) |
| 186 | [A needless conflict after a restore and a failover](bugs/refill-leaves-a-needless-conflict.md) |
| 155 | [Lines that needed `--give-up-on` after keepers had rebooted](bugs/rebooted-keepers-need-a-give-up.md) |

A seed that passes after other changes proves nothing. So each fix was also applied to the commit at which its seed had failed, where the same storm then passed. Each has a script that fails without it.
