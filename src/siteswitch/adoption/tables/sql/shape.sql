-- All that decides which values table `t` holds and accepts, as one expression. It reads the same at both sites, so it
-- leaves out names that a migration makes up, and the casts and brackets that a dump and a restore move.
-- A check binds new rows whether or not it is valid, and placing a row may have left it NOT VALID.
ARRAY(
    SELECT regexp_replace(regexp_replace(part, '::(text|character varying)(\[\])?', '', 'g'),
                          'nextval\(''[^'']*''::regclass\)', 'nextval', 'g')
    FROM (
        SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), CASE WHEN attnotnull THEN 'not null' END,
                         CASE WHEN atttypid >= 16384 THEN (  -- The user's own types, and those that they are made of.
                             WITH RECURSIVE used (type) AS (
                                 SELECT atttypid UNION
                                 SELECT part FROM used, LATERAL (SELECT * FROM pg_type WHERE oid = type OFFSET 0) u,
                                     unnest(ARRAY[u.typelem, u.typbasetype] || ARRAY(
                                         SELECT f.atttypid FROM pg_attribute f WHERE f.attrelid = u.typrelid)) part
                                 WHERE part >= 16384)
                             SELECT string_agg(made, ' ' ORDER BY made COLLATE "C") FROM used,
                                 LATERAL (SELECT * FROM pg_type WHERE oid = type OFFSET 0) u, LATERAL (
                                     SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder)
                                     FROM pg_enum WHERE enumtypid = u.oid
                                     UNION ALL
                                     SELECT string_agg(f.attname || ' ' || format_type(f.atttypid, f.atttypmod), ', '
                                                       ORDER BY f.attnum)
                                     FROM pg_attribute f WHERE f.attrelid = u.typrelid AND f.attnum > 0
                                     AND NOT f.attisdropped
                                     UNION ALL
                                     SELECT format_type(u.typbasetype, u.typtypmod) WHERE u.typbasetype <> 0
                                 ) members (listed), concat('of ', u.typname, ' (', listed, ')') made
                             WHERE listed IS NOT NULL) END,
                         (SELECT 'collate ' || collname FROM pg_collation
                          WHERE oid = attcollation AND oid <> y.typcollation),
                         (SELECT string_agg(regexp_replace(pg_get_constraintdef(oid, true), ' NOT VALID$', ''), ' ' ORDER BY conname)
                          FROM pg_constraint WHERE contypid = y.oid),
                         (SELECT CASE attgenerated WHEN '' THEN 'default ' ELSE 'generated as ' END
                                 || pg_get_expr(adbin, adrelid, true)
                          FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)))
        FROM pg_attribute, LATERAL (SELECT * FROM pg_type WHERE oid = atttypid OFFSET 0) y
        WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped
        UNION ALL
        SELECT regexp_replace(pg_get_constraintdef(oid, true), '^(CHECK .*) NOT VALID$', '\1') FROM pg_constraint
        WHERE conrelid = t.oid AND contype IN ('p', 'u', 'f', 'c', 'x')
        UNION ALL
        SELECT 'a unique index' || substring(pg_get_indexdef(indexrelid, 0, true) FROM ' USING .*') FROM pg_index
        WHERE indrelid = t.oid AND indisunique AND indisready AND NOT EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = t.oid AND conindid = indexrelid AND contype IN ('p', 'u') OFFSET 0)
        UNION ALL
        SELECT format('%s (mode %s, code %s)', substr(pg_get_triggerdef(oid, true), 8), tgenabled,
                      (SELECT left(md5(prosrc), 8) FROM pg_proc WHERE oid = tgfoid))
        FROM pg_trigger WHERE tgrelid = t.oid AND NOT tgisinternal AND tgname <> ALL (
            '{siteswitch_numbers,siteswitch_insert,siteswitch_update,siteswitch_delete,siteswitch_truncate,siteswitch_applied,
              siteswitch_deferred}')
        UNION ALL
        SELECT format('%s (mode %s)', regexp_replace(substr(pg_get_ruledef(oid, true), 8), '\s+', ' ', 'g'), ev_enabled)
        FROM pg_rewrite WHERE ev_class = t.oid
    ) parts (part) ORDER BY 1)
