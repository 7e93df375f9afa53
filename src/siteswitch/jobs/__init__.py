"""`siteswitch run`: a job that runs at the writer alone."""
