# Words about a give-up were untrue

**Found by** an independent check of the console (K215).

**How it showed.** Neither the dialog nor the result named a loss. Pages that had lost a file counted as "repaired, with nothing lost", and Overview said that a rejoin would recover what was gone.

**Cause.** A give-up borrowed the words of an ordinary repair.

**Fix.** The dry run counts what may be lost, and the result what was. The summary of a report with a loss says that the pages lack those files. The advice says that a rejoin does not undo it.

**Cost.** None. The summary does not tell which of those pages got all their files back.

**Test.** `give_up_a_listed_file`, in tests/simulation/test_controllers_knowledge.py.
