from siteswitch.cli import main

main()
