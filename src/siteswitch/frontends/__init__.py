"""The guard behind other protocols. Django's backends are in `siteswitch.django`, since settings name them."""
