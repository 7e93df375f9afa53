# Runs A and B, and what they showed

[The plan](README.md) has their questions and steps. The machines were virtual AMD EPYCs, whose speeds differ by up to a factor of two, on a tunnelled network that uses their own cores. Each figure is one run.
The readers use loopback, loaded files after the first million have 256 bytes, and a machine holds several roles.

## Run A again

**Question.** With frozen rows, four-core store machines and the new comparison, does a full cell take writes from its first second, and compare its stores in five minutes? Does the quick takeover raise false alarms on real machines,
and do carried puts outlast a real power cut?

## Run B a third time

**Question.** With those fixes and a ramp, do forty cells take 2,000 edits a second, ten switches, and a power cut that loses 60,000 keys?
