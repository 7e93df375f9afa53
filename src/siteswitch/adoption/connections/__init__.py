"""What the guard does on an application's own connections: their commits and their reads."""

import siteswitch.guard  # noqa: F401  The guard and these modules import each other, and the guard must begin.
