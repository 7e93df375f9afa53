-- What the writer commits, the other site can place. A check or a generated column may depend on the settings of whoever
-- wrote the row, perhaps long ago. So the writer finds settings that reproduce each row, and its revision carries them.

CREATE FUNCTION depends_on_settings(expression pg_node_tree) RETURNS boolean LANGUAGE sql STABLE
RETURN expression::text ~ '\{(COERCEVIAIO|SQLVALUEFUNCTION|XMLEXPR) ' OR is_code(expression);

-- None of these changes how a value's text is read.
CREATE FUNCTION is_carried(setting text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN setting = ANY ('{timezone,datestyle,intervalstyle,extra_float_digits,bytea_output,xmlbinary}'::text[]);

-- The likeliest first: this session's, each role's, the harness's own, and those that older clients use.
CREATE FUNCTION likely_settings() RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    WITH stored AS (
        SELECT setrole, setdatabase, lower(split_part(pair, '=', 1)) AS key, substr(pair, strpos(pair, '=') + 1) AS value
        FROM pg_db_role_setting, unnest(setconfig) pair
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        UNION ALL SELECT 0, NULL, 'timezone', reset_val FROM pg_settings WHERE name = 'TimeZone'
    ), ranked (rank, settings) AS (
        SELECT 1, jsonb_object_agg(key, value)
        FROM jsonb_each_text(nullif(current_setting('siteswitch.settings', true), '')::jsonb) WHERE is_carried(key)
        UNION ALL
        SELECT 2, (SELECT jsonb_object_agg(key, value ORDER BY s.setrole, s.setdatabase NULLS FIRST) FROM stored s
                   WHERE s.setrole IN (0, roles.setrole) AND is_carried(key))
        FROM (SELECT DISTINCT setrole FROM stored) roles
        UNION ALL
        VALUES (3, '{}'::jsonb), (4, '{"bytea_output": "escape"}'), (4, '{"extra_float_digits": "0"}'),
               (5, '{"bytea_output": "escape", "extra_float_digits": "0"}'))
    SELECT settings FROM ranked WHERE settings IS NOT NULL GROUP BY settings ORDER BY min(rank), settings;
END $$;

-- This session's values of the application's own settings, such as a tenant, that the table's checks name. A check's
-- function may name them too, or read a table whose policies do.
CREATE FUNCTION own_settings(of regclass) RETURNS jsonb LANGUAGE sql STABLE AS $$
    WITH checks AS (SELECT oid FROM pg_constraint WHERE conrelid = of AND contype = 'c'),
    called AS (SELECT refobjid FROM checks JOIN pg_depend ON (classid, objid) = ('pg_constraint'::regclass, oid)
               WHERE refclassid = 'pg_proc'::regclass)
    SELECT coalesce(jsonb_strip_nulls(jsonb_object_agg(name[1], current_setting(name[1], true))), '{}') FROM (
        SELECT pg_get_constraintdef(oid) FROM checks
        UNION ALL SELECT pg_get_functiondef(refobjid) FROM called
        UNION ALL SELECT pg_get_expr(polqual, polrelid) FROM pg_policy JOIN pg_class c ON c.oid = polrelid
                  WHERE relforcerowsecurity AND EXISTS (TABLE called)
    ) sources (source), regexp_matches(source, 'current_setting\s*\(\s*''(\w+\.[\w.]+)''', 'gi') name
    WHERE name[1] !~* '^siteswitch\.' AND 'NO_SHOW_ALL' = ANY (pg_settings_get_flags(name[1]))
$$;

-- Runs with the application's rights, since the harness's functions see only their own settings. It is only a hint.
CREATE FUNCTION offer_settings() RETURNS text LANGUAGE sql
RETURN set_config('siteswitch.settings', jsonb_build_object(
    'timezone', current_setting('timezone'), 'datestyle', current_setting('datestyle'),
    'intervalstyle', current_setting('intervalstyle'), 'extra_float_digits', current_setting('extra_float_digits'),
    'bytea_output', current_setting('bytea_output'), 'xmlbinary', current_setting('xmlbinary'))::text, true);

-- The major version of the other site's PostgreSQL, when it was last reached. Null if it never was.
CREATE FUNCTION other_sites_major() RETURNS integer LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT value FROM siteswitch.bookmarks WHERE name = 'version of the other site''s PostgreSQL');
END $$;

-- SQL for what would keep row `t` from being made again out of `s.image`. Null if nothing could.
-- XML and the names of catalog objects are the types whose own text may not read back.
-- A generated value passes as it is if the image has its digest.
CREATE FUNCTION flaw_sql(of regclass, checked boolean DEFAULT true) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT 'CASE ' || string_agg(format('WHEN %s THEN %L', test, flaw), ' ') || ' END' FROM (
        SELECT format('NOT pg_input_is_valid(s.image->>%L, %L)', attname, format_type(atttypid, -1)),
               format('the text of its column %s does not read back as a value', attname)
        FROM pg_attribute WHERE attrelid = of AND attnum > 0 AND attgenerated = '' AND EXISTS (
            SELECT FROM types_in(atttypid) part
            WHERE part = ANY ('{xml,regproc,regoper}'::regtype[]::oid[]) OR checked AND part >= 16384 AND EXISTS (
                SELECT FROM pg_constraint WHERE contypid = part AND depends_on_settings(conbin) OFFSET 0))
        UNION ALL
        SELECT format('s.image->>%L LIKE ''%%infinity%%''', attname),
               format('its column %s has an infinite interval, which PostgreSQL 16 lacks', attname)
        FROM pg_attribute WHERE attrelid = of AND attnum > 0 AND attgenerated = '' AND CASE
            WHEN atttypid = ANY ('{interval,interval[]}'::regtype[]::oid[]) OR atttypid >= 16384
            THEN other_sites_major() < 17 AND server_major() >= 17 AND 'interval'::regtype IN (SELECT types_in(atttypid)) END
        UNION ALL
        SELECT format('convert_to(concat(t.%I), ''UTF8'') <> convert_to(concat((%s)::%s), ''UTF8'')
                       AND %s IS DISTINCT FROM s.image->''siteswitch.computed''->>%L%s',
                      name, pg_get_expr(expression, of), type, digest, label, code_mark(expression::text ~ 'funcid \d{5}')),
               format('its generated column %s would get another value. Set the columns that it is made from to themselves', name)
        FROM generated_columns JOIN computed_columns(of) USING (name) WHERE relation = of
        UNION ALL
        -- The application's own function may look at other rows, and so answer otherwise once this one is there.
        -- Such a check gets the likeliest settings untried, and so does one on the whole row.
        SELECT CASE WHEN NOT checked OR conbin::text ~ 'funcid \d{5}|:varattno [0-]' THEN 'false'
               ELSE format('NOT (%s)', pg_get_expr(conbin, of)) END,
               format('it would fail the check %s', conname)
        FROM pg_constraint c WHERE conrelid = of AND contype = 'c' AND is_enforced(c) AND depends_on_settings(conbin)
    ) tests (test, flaw));
END $$;

-- By name, the settings for those of these rows that need any. Refuses a row that none reproduce.
-- As a last resort, a generated value may be the one that the row's head has, which the other site can keep. If that site
-- has `held` the rows all along, it may be any, and that site compares it with its own.
CREATE FUNCTION settings_for(of regclass, names text[], checked boolean DEFAULT true, held boolean DEFAULT false)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    flaw text := flaw_sql(of, checked);
    settings jsonb;
    result jsonb := '{}';
    flaws text[];
    digests jsonb;
    keeping boolean;
    runs_code boolean;
    tried jsonb[];
BEGIN
    IF flaw IS NULL THEN
        RETURN NULL;
    END IF;
    runs_code := writing_runs_code(of);
    IF NOT runs_code THEN  -- What the first text named may have been dropped from the table since.
        flaw := coalesce(flaw_sql(of, checked), 'NULL::text');
    END IF;
    SELECT jsonb_object_agg(name, jsonb_build_object('siteswitch.computed', c.digests)) INTO digests FROM computed(of, names) c;
    FOR keeping, settings IN
        SELECT pass, likely || own FROM unnest('{f,t}'::boolean[]) pass, likely_settings() WITH ORDINALITY s (likely, n), own_settings(of) own
        WHERE NOT pass OR digests IS NOT NULL ORDER BY pass, n
    LOOP
        tried := CASE WHEN keeping THEN ARRAY(
            SELECT image || CASE WHEN held THEN digests->name
                            ELSE jsonb_build_object('siteswitch.computed', carried->'siteswitch.computed') END
            FROM unnest(names, images(of, names), head_settings(kind_by_name(of), names)) r (name, image, carried))
        ELSE images(of, names) END;
        SELECT result || coalesce(jsonb_object_agg(name, settings || coalesce(digests->name, '{}'))
                                  FILTER (WHERE image IS NULL AND (settings <> '{}' OR digests ? name)), '{}'),
               array_agg(name) FILTER (WHERE image IS NOT NULL), array_agg(image #>> '{}') FILTER (WHERE image IS NOT NULL)
        INTO result, names, flaws
        FROM run_on(ARRAY[of], ARRAY[format('SELECT s.name, to_jsonb((SELECT %s FROM ', flaw),
                                     format(' t WHERE %s)) FROM unnest($1, $2) s (name, image)', (key_sql(of)).matching)],
                    names, tried, settings, runs_code, only_reads => true);
        IF names IS NULL THEN
            RETURN result;
        END IF;
    END LOOP;
    RAISE data_exception USING
        MESSAGE = format('siteswitch refuses %s of %s, since the other site could not store it: %s',
                         CASE WHEN sees_every_row(kind_by_name(of)) THEN 'row ' || names[1] ELSE 'a row' END, of, flaws[1]),
        HINT = 'Correct the value. If it depends on a setting, write it again, and keep that setting until the commit.';
END $$;

-- The same, for rows that `adopt` copies. They passed their checks when they were written, and need not now. See checks.sql.
CREATE FUNCTION settings_for_copy(of regclass, names text[], held boolean) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN settings_for(of, names, held => held);
EXCEPTION WHEN data_exception OR undefined_object THEN  -- A check may name a setting that only the application has.
    RETURN settings_for(of, names, checked => false, held => held);
END $$;

CREATE FUNCTION with_settings(data bytea, settings jsonb) RETURNS bytea LANGUAGE sql STABLE
RETURN CASE WHEN settings IS NULL OR data = '' THEN data
       ELSE substr(data, 1, length(data) - 1) || convert_to(', "settings": ' || settings::text || '}', 'UTF8') END;

-- The settings that these rows' heads carry, in their order.
CREATE FUNCTION head_settings(of_kind text, names text[]) RETURNS jsonb[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN flaw_sql(relation_of(of_kind)) IS NOT NULL THEN ARRAY(
        SELECT (SELECT (SELECT convert_from(data, 'UTF8')::jsonb->'settings' FROM revisions r WHERE r.version = h.version LIMIT 1)
                FROM heads h WHERE h.key = key_of(of_kind, name) AND NOT h.deleted)
        FROM unnest(names) name) END;
END $$;
