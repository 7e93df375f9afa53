# A list of PostgreSQL hosts with an IPv6 address was refused

**Found by** running the tests on Python 3.11.17, where they had run on 3.11.7.

**How it showed.** Loading the configuration raised "Invalid IPv6 URL".

**Cause.** Later patch releases of `urlsplit` allow nothing around an address in brackets but a port.

**Fix.** The list is cut into its hosts first, and only a URL of one host is given to `urlsplit`.

**Test.** `test_a_user_s_name_may_have_an_at_sign` and `test_a_list_of_hosts_may_have_ipv6_addresses`, in tests/cli/test_config.py.
