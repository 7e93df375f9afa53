# Not reproduced: two healthy files were reported dangling during a switch

**Found by** a [run](../transfer.md) in which the drain and the auditors both copied the same files. That double copying has been stopped.

**The guess** was that in Garage a second upload hides the first for a moment. It did not hold on the small lab's single node. Two clients uploaded the same object at once, and a third asked for it from the first success until both had ended:

| Size | Objects | Looks | Absent | Uploads that failed |
| --- | --- | --- | --- | --- |
| 2 KB | 739 | 1,758 | 0 | 0 |
| 16 KB | 366 | 770 | 0 | 0 |
| 3 MiB | 74 | 167 | 0 | 0 |
| 20 MiB, in parts | 15 | 63 | 0 | 5 |

So of two uploads in parts one may fail, but neither hides the other. Three nodes were not tried, and the cause of those two lines is not known. The drills still count false alarms in every report.
