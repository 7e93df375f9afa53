# Composite types were compared by name alone

**Found by** a reading of the fixes for adopted tables, and then shown on a lab.

**How it showed.** One site had a type `(x int, y int)` and the other `(y int, x int)`. `adopt` was `done`. A value travels as text, in which the fields have no names, so they would change places.

**Cause.** A column's description had its type's name, and an enum's labels one level down.

**Fix.** It has the fields, labels and base of each of the user's types that the column is made of, at any depth.

**Cost.** A few more looks at the catalog for each column of such a type.

**Test.** `test_composite_types_that_differ_keep_a_table_from_being_adopted` in tests/adoption/test_exactness.py.
