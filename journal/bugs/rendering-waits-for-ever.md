# A standby that renders waited for a row that would never come

**Found by** a review of the code. It was then shown in the simulator.

**How it showed.** With `render_at_standby`, the standby's content watermark stood still, and the bodies in the same batch never arrived.

**Cause.** The copy waited for each body's row. The rows' lane passes over a superseded row that the writer no longer has, so that one never arrives.

**Fix.** The wait also ends once the rows' watermark has passed the version. The body is then asked of the other site, like any other.

**Cost.** One more query in each poll while rows are late.

**Test.** `test_a_standby_that_renders_does_not_wait_for_a_row_that_the_writer_no_longer_has` in tests/simulation/test_backlog.py.
