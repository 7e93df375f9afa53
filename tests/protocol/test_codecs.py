"""Versions and messages come back from their encodings unchanged."""

from importlib import import_module
from pkgutil import iter_modules

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec import inspect as shapes

from siteswitch.protocol import messages, versions
from siteswitch.protocol.journal import Entry, Records
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.messages.catalog import CALLS

seeded = settings(derandomize=True, deadline=None, suppress_health_check=list(HealthCheck))
pairs = st.tuples(st.integers(0, 2**20 - 1), st.integers(0, 2**43 - 1))


def values(shape):
    """Any value of a type, as msgspec describes that type."""
    match shape:
        case shapes.StructType():
            return st.builds(shape.cls, **{field.name: values(field.type) for field in shape.fields})
        case shapes.UnionType():
            return st.one_of(map(values, shape.types))
        case shapes.ListType():
            return st.lists(values(shape.item_type), max_size=2)
        case shapes.SetType():
            return st.sets(values(shape.item_type), max_size=2)
        case shapes.FrozenSetType():
            return st.frozensets(values(shape.item_type), max_size=2)
        case shapes.VarTupleType():
            return st.lists(values(shape.item_type), max_size=2).map(tuple)
        case shapes.TupleType():
            return st.tuples(*map(values, shape.item_types))
        case shapes.DictType():
            return st.dictionaries(values(shape.key_type), values(shape.value_type), max_size=2)
        case shapes.LiteralType():
            return st.sampled_from(shape.values)
        case shapes.EnumType():
            return st.sampled_from(shape.cls)
        case shapes.IntType():
            return st.integers(shape.ge or 0, shape.le or 2**63 - 1)
        case shapes.FloatType():
            least = shape.gt if shape.ge is None else shape.ge
            return st.floats(least, shape.le, exclude_min=shape.gt is not None, allow_nan=False)
        case shapes.Metadata():
            return values(shape.type)
    plain = {
        shapes.StrType: st.text,
        shapes.BytesType: st.binary,
        shapes.ByteArrayType: lambda: st.binary().map(bytearray),
        shapes.BoolType: st.booleans,
        shapes.NoneType: st.none,
    }
    return plain[type(shape)]()


@seeded
@given(pairs, pairs)
def test_versions_sort_by_epoch_then_sequence_and_fit_a_signed_column(a, b):
    assert (versions.pack(*a) < versions.pack(*b)) == (a < b)
    assert 0 <= versions.pack(*a) < 2**63


@seeded
@given(pairs)
def test_a_version_survives_being_shown(pair):
    version = versions.parse(versions.show(versions.pack(*pair)))
    assert (versions.epoch_of(version), versions.sequence_of(version)) == pair


@pytest.mark.parametrize(
    "text", ["", "3", "3-", "-1", "1-2-3", " 1-2", "1-2\n", "1_0-2", "\u0661-2", f"{2**20}-0", f"0-{2**43}", "9" * 5000]
)
def test_anything_else_is_not_a_version(text):
    with pytest.raises(ValueError, match="is not a version"):
        versions.parse(text)


def test_the_hash_that_places_stored_keys_never_changes():
    assert [key_hash(key) for key in (("page", "Page-0"), ("media", "\u00e9\0"))] == [1958641070, 855844042]


def test_every_call_can_be_received():
    modules = [import_module(f"{messages.__name__}.{found.name}") for found in iter_modules(messages.__path__)]
    names = [name for module in modules for name in vars(module).values()]
    defined = {kind for kind in names if isinstance(kind, type) and issubclass(kind, messages.Call)}
    assert {kind for kind in defined if not kind.__subclasses__()} == set(CALLS)


@pytest.mark.parametrize("call", CALLS)
@settings(seeded, max_examples=30)
@given(data=st.data())
def test_every_call_and_its_reply_survive_the_wire(call, data):
    for kind in (call, messages.reply_type(call)):
        value = data.draw(values(shapes.type_info(kind)))
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(value), type=kind) == value


@seeded
@given(values(shapes.type_info(Records)))
def test_an_entry_gives_back_its_records(records):
    assert Entry(2, 1, 0, 0, msgspec.msgpack.encode(records)).records() == records
