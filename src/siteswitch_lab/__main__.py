from siteswitch_lab.cli import lab

if __name__ == "__main__":
    lab(prog_name="siteswitch lab")
