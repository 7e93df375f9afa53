-- What is proved to reach none of the application's code. Each test lists what is safe, and takes all else for code: so
-- does a catalog row that it cannot find. confining.sql runs only what passes with the harness's rights.

-- A constant function of PostgreSQL's own, or an extension's in C, which no argument can lead to another object. Its owner
-- could replace it, and PostgreSQL makes a superuser's functions in C for anyone's range type.
CREATE FUNCTION is_plain_function(function oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_proc p WHERE p.oid = function AND provolatile = 'i'
          AND (p.oid < 16384 OR (SELECT lanname IN ('c', 'internal') FROM pg_language l WHERE l.oid = prolang)
                                AND (SELECT rolsuper FROM pg_roles r WHERE r.oid = proowner)
                                AND EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e')))
          AND NOT EXISTS (
              SELECT FROM unnest(proargtypes) argument, LATERAL (SELECT * FROM pg_type y WHERE y.oid = argument OFFSET 0) y
              WHERE typname IN ('oid', 'regclass', 'regproc', 'regprocedure', 'regtype')
                 OR typtype = 'p' AND NOT (p.oid < 16384 AND (typname ~ '^any.' OR proname IN ('num_nulls', 'num_nonnulls')))));
END $$;

-- The planner may put an operator's negator or commutator in its place.
CREATE FUNCTION is_plain_operator(operator oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN operator < 16384 OR (
        SELECT bool_and(o.oprcode::oid = 0 OR is_plain_function(o.oprcode) AND (SELECT rolsuper FROM pg_roles r WHERE r.oid = o.oprowner))
        FROM pg_operator named JOIN pg_operator o ON o.oid IN (named.oid, named.oprnegate, named.oprcom) WHERE named.oid = operator) IS TRUE;
END $$;

-- Whether the application's code could turn a value of this type, or a part of one, into another type's. SQL that is made
-- from the catalog finds its casts anew, and `t.to_json` is a call once the table has no such column.
CREATE FUNCTION has_cast_with_code(type oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM types_in(type) part, LATERAL (SELECT * FROM pg_cast WHERE castsource = part OFFSET 0) c
        WHERE part >= 16384 AND castfunc <> 0 AND NOT is_plain_function(castfunc)
          AND NOT EXISTS (SELECT FROM pg_range WHERE (rngtypid, rngmultitypid) = (part, casttarget) OFFSET 0));
END $$;

-- Whether an expression could do more than compute a value from its row.
CREATE FUNCTION is_code(expression pg_node_tree) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN expression IS NOT NULL AND (
        EXISTS (
            SELECT FROM regexp_matches(expression::text, '\{(\w*)', 'g') node (type) WHERE type[1] NOT IN (
                'VAR', 'CONST', 'FUNCEXPR', 'NAMEDARGEXPR', 'OPEXPR', 'DISTINCTEXPR', 'NULLIFEXPR', 'SCALARARRAYOPEXPR', 'BOOLEXPR',
                'NULLTEST', 'BOOLEANTEST', 'CASEEXPR', 'CASEWHEN', 'CASETESTEXPR', 'COALESCEEXPR', 'MINMAXEXPR', 'ARRAYEXPR',
                'SUBSCRIPTINGREF', 'FIELDSELECT', 'RELABELTYPE', 'COERCEVIAIO', 'ARRAYCOERCEEXPR', 'COLLATEEXPR',
                'COERCETODOMAINVALUE', 'SQLVALUEFUNCTION'))
        OR EXISTS (
            SELECT FROM regexp_matches(expression::text, ':(funcid|opfuncid|opno|\w*type|\w*typeid) (\d+)', 'gi') named (field),
                 CAST(field[2] AS oid) id
            WHERE CASE WHEN field[1] LIKE '%funcid' THEN NOT is_plain_function(id)
                       WHEN field[1] = 'opno' THEN NOT is_plain_operator(id)
                       WHEN id >= 16384 THEN has_cast_with_code(id) OR EXISTS (
                           -- An index and the planner call a range type's functions. A constant or a result is read from text,
                           -- by any cast from that, and with the checks of any domain in it.
                           SELECT FROM types_in(id) part, LATERAL (SELECT field[1] IN ('consttype', 'resulttype')) r (is_read)
                           WHERE part >= 16384 AND (
                               (SELECT typtype IN ('b', 'e') OR typtype IN ('c', 'd') AND NOT is_read FROM pg_type WHERE oid = part) IS NOT TRUE
                               OR is_read AND EXISTS (SELECT FROM pg_cast WHERE casttarget = part AND castfunc <> 0
                                                      AND NOT is_plain_function(castfunc)))) END));
END $$;

-- Whether a value of this type can be stored with no code. A table's row type can change under no lock that says so.
CREATE FUNCTION is_plain_type(type oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM types_in(type) part WHERE part >= 16384 AND (
            SELECT CASE typtype WHEN 'b' THEN true WHEN 'e' THEN true
                   WHEN 'c' THEN (SELECT relkind = 'c' FROM pg_class WHERE oid = typrelid)
                   WHEN 'd' THEN NOT EXISTS (SELECT FROM pg_constraint WHERE contypid = part AND is_code(conbin) OFFSET 0) END
                   AND NOT EXISTS (SELECT FROM pg_cast WHERE (castsource, casttarget) = (part, part) OFFSET 0)
            FROM pg_type WHERE oid = part) IS NOT TRUE);
END $$;

-- Whether it is one of the six that `set_triggers` makes, but for its arguments and its mode.
CREATE FUNCTION is_own_trigger(t pg_trigger) RETURNS boolean LANGUAGE sql STABLE
RETURN t.tgfoid = to_regprocedure('siteswitch_tables.capture()') AND t.tgconstraint = 0 AND t.tgattr::text = ''
    AND concat_ws(' ', t.tgname, t.tgtype, t.tgoldtable, t.tgnewtable) IN (
        'siteswitch_numbers 6', 'siteswitch_numbers 34', 'siteswitch_insert 4 new_rows', 'siteswitch_update 16 old_rows new_rows',
        'siteswitch_delete 8 old_rows', 'siteswitch_truncate 32', 'siteswitch_applied 29')
    AND CASE t.tgname WHEN 'siteswitch_applied'  -- `current_query() IS NULL`
        THEN (t.tgqual::text ~ '^\{NULLTEST :arg \{FUNCEXPR :funcid 817 [^{}]*\} :nulltesttype 0 [^{}]*\}$') IS TRUE
        ELSE t.tgqual IS NULL END;

-- The triggers and rules that run under the replica's role too, but for the harness's own.
CREATE FUNCTION replica_hooks(of regclass) RETURNS TABLE (what text, name name, mode "char") LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT 'TRIGGER', tgname, tgenabled FROM pg_trigger t
                 WHERE tgrelid = of AND tgenabled IN ('A', 'R') AND NOT is_own_trigger(t)
    UNION ALL SELECT 'RULE', rulename, ev_enabled FROM pg_rewrite WHERE ev_class = of AND ev_enabled IN ('A', 'R');
END $$;

-- False only for an ordinary table with no parent's key and no children. The planner evaluates what is constant in the
-- expressions of its indexes, its statistics and its virtual columns.
CREATE FUNCTION has_code_for_reads(of regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM pg_class WHERE oid = of AND relkind = 'r' AND NOT relispartition
                       AND NOT EXISTS (SELECT FROM pg_cast WHERE castsource = reltype OFFSET 0))
        OR EXISTS (SELECT FROM pg_inherits WHERE inhparent = of)
        OR EXISTS (SELECT FROM pg_index WHERE indrelid = of AND (indexprs IS NOT NULL AND is_code(indexprs)
                                                                 OR indpred IS NOT NULL AND is_code(indpred)))
        OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = of AND is_code(stxexprs))
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = of AND (
            attgenerated = 'v' AND EXISTS (SELECT FROM pg_attrdef WHERE (adrelid, adnum) = (of, attnum) AND is_code(adbin) OFFSET 0)
            OR atttypid >= 16384 AND (
                EXISTS (SELECT FROM pg_constraint WHERE conrelid = of AND contype = 'p' AND attnum = ANY (conkey))
                OR has_cast_with_code(atttypid))));
END $$;

-- What a statement reaches besides, if it gives each column its value and fires nothing.
CREATE FUNCTION has_code_for_writes(of regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_constraint WHERE conrelid = of AND conbin IS NOT NULL AND is_code(conbin))
        OR EXISTS (SELECT FROM generated_columns WHERE relation = of AND is_code(expression))
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = of AND atttypid >= 16384 AND NOT is_plain_type(atttypid));
END $$;
