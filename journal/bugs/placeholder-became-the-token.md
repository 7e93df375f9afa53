# A placeholder became the operator's token

**How it showed.** With `secret = "${SITESWITCH_OPERATOR_TOKEN}"`, `check` passed, and that very text signed a switch (K223). So did `"$NAME"`, `"{{ name }}"` and `"/run/secrets/token"`.

**The cause.** Whatever did not begin with `env:` or `file:` was the secret itself.

**The fix.** `Secret.reveal`, through which every secret passes, refuses text that has the shape of a placeholder or of a usual path, and `check --offline` names its key. A variable or a file whose whole value is an unfilled template is refused too. Expanding `${NAME}` would have mended one spelling of many. Refusing all that begins with `/` would have refused one base64 key in 64.

**Tests.** `test_a_placeholder_never_becomes_a_secret`, in `tests/cli/test_config.py`.
