from hypothesis import given, settings
from hypothesis import strategies as st

from siteswitch.stores.object_names import name_of, object_of

names = st.text(min_size=1, max_size=255).map(lambda text: text.encode()[:255].decode(errors="ignore"))
long_names = st.sampled_from("\0/.=é").flatmap(lambda letter: st.integers(60, 127).map(lambda count: letter * count))


@settings(derandomize=True, database=None, deadline=None)
@given(st.sampled_from(["page", "a/b.c"]), names | long_names, st.integers(0, (1 << 63) - 1))
def test_a_name_is_reversible_and_fits_every_store(kind, name, version):
    stored = name_of(((kind, name), version))
    assert object_of(stored) == ((kind, name), version)
    assert len(stored) < 400
    assert all(0 < len(segment) <= 255 for segment in stored.split("/"))


@settings(derandomize=True, database=None, deadline=None, max_examples=1000)
@given(
    st.lists(
        st.sampled_from(
            [
                "v1/",
                "page",
                "/",
                "=/",
                "=",
                "=FF",
                "=41",
                "QQ",
                ".",
                "1-2",
                "01-2",
                "é",
                "v1/page/a",
                ".1-2",
                "9999999",
                "\n",
            ]
        )
    )
)
def test_any_other_name_is_not_ours(pieces):
    stored = "".join(pieces)
    assert object_of(stored) is None or name_of(object_of(stored)) == stored


def test_the_stored_format_stays_as_it_is():
    assert name_of((("media", "Logo.png"), (3 << 43) + 1042)) == "v1/media/Logo=2Epng.3-1042"


def test_each_escape_is_read_only_if_its_byte_needs_one():
    for byte in range(128):
        object_ = ("media", f"a{chr(byte)}b"), 1
        stored = f"v1/media/a={byte:02X}b.0-1"
        assert object_of(stored) == (object_ if name_of(object_) == stored else None)
    assert object_of("v1/media/a=C3b.0-1") is None
