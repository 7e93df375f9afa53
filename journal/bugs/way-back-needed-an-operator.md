# A switch that had to go back left writes down until an operator acted

**Found by** a reading of the known issues.

**How it showed.** That happened if the old site had no controller for 15 s, or if the new site lost its guards together with its controllers.

**Cause.** The way back was given up when its switch ended. A controller that had just restarted could not yet miss a guard, and passed the trial.

**Fix.** The switch still ends `needs_attention`, so that the operator hears of it. Its record keeps the debt, and while the new site takes no writes its leading controller orders an ordinary switch back, with hooks of its own, as soon as a controller of the old site answers. A controller that takes a switch over waits until it can know its guards.

**Cost.** The writes may move back long after the command has ended. Its answer says so.

**Test.** `test_a_switch_goes_back_when_a_controller_of_the_old_site_returns_late` and the one after it, in tests/simulation/test_way_back.py.
