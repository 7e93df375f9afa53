"""`siteswitch gateway`: the guard, behind the protocols that an unchanged application speaks. See docs/gateway.md."""
