-- Every table of the application, with whatever would keep it from being adopted.
WITH tables AS (
    SELECT c.*, CASE WHEN nspname = 'public' THEN '' ELSE nspname || '.' END || relname AS name
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND nspname !~ '^(pg_|information_schema$|siteswitch($|_))'
      AND relname !~ '^siteswitch_twins'
), owned AS (
    SELECT refobjid, refobjsubid, objid, pg_sequence.* FROM pg_depend JOIN pg_sequence ON seqrelid = objid
    WHERE classid = 'pg_class'::regclass AND deptype IN ('a', 'i')
)
SELECT name, t.oid,
    THE SHAPE || THE POLICIES || ARRAY(
        SELECT DISTINCT format('a grant of %s%s to %s', privilege_type, part, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
        FROM (SELECT '', t.relacl UNION ALL SELECT ' on ' || attname::text COLLATE "default", attacl FROM pg_attribute
              WHERE attrelid = t.oid AND NOT attisdropped) parts (part, rights), aclexplode(rights)
        WHERE grantee <> t.relowner AND pg_get_userbyid(grantee) <> current_user
          AND privilege_type <> 'MAINTAIN')  -- It shows no row, and PostgreSQL 16 lacks it.
        AS definition,
    ARRAY(SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), CASE WHEN attnotnull THEN 'not null' END,
                           (SELECT 'of ' || string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder)
                            FROM pg_enum WHERE enumtypid = atttypid),
                           -- A dump and a restore move an expression's casts and brackets.
                           (SELECT 'generated as ' || regexp_replace(pg_get_expr(adbin, adrelid), '::[a-z ]+(\[\])?|[() ]', '', 'g')
                            FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum) AND attgenerated <> ''))
          FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped
          UNION ALL
          SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = t.oid AND contype IN ('p', 'u', 'f'))
        AS shape,
    ARRAY(SELECT p.name FROM pg_constraint JOIN tables p ON p.oid = confrelid WHERE conrelid = t.oid) AS parents,
    ARRAY(SELECT c.name FROM pg_constraint JOIN tables c ON c.oid = conrelid
          WHERE confrelid = t.oid AND conparentid = 0 AND (confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd')))
        AS cascades,
    ARRAY(SELECT d.refobjid FROM pg_attrdef a JOIN pg_depend d ON (d.classid, d.objid) = (a.tableoid, a.oid)
          JOIN pg_sequence ON seqrelid = d.refobjid WHERE adrelid = t.oid AND seqrelid NOT IN (SELECT objid FROM owned)) AS draws_on,
    ARRAY(SELECT format('a sequence for %s, of %s from %s to %s', attname, seqtypid::regtype, seqmin, seqmax)
          FROM owned JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid) WHERE refobjid = t.oid
          UNION ALL
          SELECT format('a domain for %s that is not null', attname) FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
          WHERE attrelid = t.oid AND attnum > 0 AND typnotnull) AS bounds,
    relpersistence = 'u' OR EXISTS (SELECT FROM owned JOIN pg_class s ON s.oid = objid WHERE refobjid = t.oid AND s.relpersistence = 'u')
        AS is_unlogged,
    ARRAY(SELECT problem FROM (VALUES
        (NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.oid AND contype = 'p'),
         'has no primary key. Run `adopt --add-keys`, or leave the table out.'),
        (EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.oid AND contype = 'p' AND condeferrable),
         'has a deferrable primary key. Give it a plain one, or leave the table out.'),
        (EXISTS (SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                 LEFT JOIN pg_collation l ON l.oid = attcollation
                 WHERE conrelid = t.oid AND contype = 'p' AND (NOT collisdeterministic OR attgenerated <> ''
                     OR atttypid <> ALL ('{int2,int4,int8,uuid,text,varchar,bpchar,bytea,date}'::regtype[]))),
         'has a primary key that is not made of plain integers, UUIDs, text, bytes or dates. Give it one that is.'),
        (relkind = 'p' OR EXISTS (SELECT FROM pg_inherits WHERE t.oid IN (inhrelid, inhparent)),
         'is partitioned or inherited, which is not supported. Leave it out.'),
        (EXISTS (SELECT FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
                 JOIN pg_type e ON e.oid = coalesce(nullif(y.typelem, 0), y.oid)
                 WHERE attrelid = t.oid AND attnum > 0 AND 'oid'::regtype IN (e.oid, e.typbasetype)),
         'has a column of type oid or lo, and large objects are not copied. Keep the bytes in bytea, or as files.'),
        (EXISTS (SELECT FROM pg_rewrite WHERE ev_class = t.oid AND ev_enabled IN ('A', 'R')),
         'has a rule that is ENABLE ALWAYS or ENABLE REPLICA. Run ALTER TABLE ... ENABLE RULE, or drop it.'),
        (EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = t.oid),
         'is fed by a subscription, whose changes bypass the guard. Take it out of the subscription, or leave it out.'),
        (EXISTS (SELECT FROM pg_depend used, pg_identify_object(used.refclassid, used.refobjid, 0) object
                 WHERE (used.classid, used.objid) IN (
                     SELECT 'pg_class'::regclass::oid, t.oid
                     UNION ALL SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = t.oid
                     UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = t.oid
                     UNION ALL SELECT d.tableoid, d.oid FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
                               WHERE adrelid = t.oid AND attgenerated <> '')
                 AND CASE WHEN used.refclassid IN ('pg_proc'::regclass, 'pg_type'::regclass) THEN
                     NOT has_schema_privilege(relowner, object.schema::regnamespace, 'USAGE')
                     OR used.refclassid = 'pg_proc'::regclass AND NOT has_function_privilege(relowner, used.refobjid, 'EXECUTE') END),
         'has a function or a type that its owner may not use. Grant the owner EXECUTE on the function, and USAGE on the schema.'),
        (EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.oid
                 AND (contype = 'x' AND condeferrable OR contype = 'f' AND to_jsonb(pg_constraint) @> '{"conperiod": true}')),
         'has a deferrable exclusion constraint or a temporal foreign key, which a repair cannot check.'),
        (EXISTS (SELECT FROM owned WHERE refobjid = t.oid AND (seqincrement NOT IN (1, 2) OR seqcycle)),
         'has a sequence that cycles or does not count up by 1. Change it, since each site takes every other number.'),
        (EXISTS (SELECT FROM pg_attrdef a JOIN pg_depend d ON (d.classid, d.objid) = (a.tableoid, a.oid)
                 JOIN pg_sequence s ON s.seqrelid = d.refobjid
                 WHERE adrelid = t.oid AND seqrelid IN (SELECT objid FROM owned WHERE refobjid <> t.oid)),
         'draws on a sequence that another table owns. Run ALTER SEQUENCE ... OWNED BY NONE.')
    ) AS checks (failed, problem) WHERE failed
        UNION ALL SELECT * FROM THE EXPOSURE e (exposure) WHERE exposure IS NOT NULL) AS problems
FROM tables t ORDER BY name
