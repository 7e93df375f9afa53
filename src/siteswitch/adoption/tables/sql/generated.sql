-- PostgreSQL takes no value for a generated column, so each site computes its own, with whatever function it has then.
-- A revision therefore carries digests of the writer's values, as the setting `siteswitch.computed`.

-- Each stored column whose value the sites could compute differently, with SQL for its digest in row `t`.
-- A new expression or type gives it a new label, so that no older digest is held against it.
CREATE FUNCTION computed_columns(of regclass) RETURNS TABLE (name text, label text, digest text) LANGUAGE sql STABLE AS $$
    SELECT name, left(md5(concat_ws(' ', name, type, pg_get_expr(expression, of))), 8),
           format('md5(concat(num_nulls(t.%1$I), t.%1$I)) COLLATE "C"', name)
    FROM generated_columns WHERE relation = of AND stored AND depends_on_settings(expression)
$$;

-- For each of these rows, its digests by label.
CREATE FUNCTION computed(of regclass, names text[]) RETURNS TABLE (name text, digests jsonb) LANGUAGE plpgsql AS $$
DECLARE
    pairs text := (SELECT string_agg(format('%L, %s', label, digest), ', ') FROM computed_columns(of));
BEGIN
    IF pairs IS NOT NULL THEN
        RETURN QUERY SELECT * FROM read_table(
            format('SELECT s.name, jsonb_object(ARRAY[%s]) FROM unnest($1) s (name) JOIN ', pairs), of,
            ' t ON ' || (key_sql(of)).matching, names);
    END IF;
END $$;

-- Those of these rows that have another generated value here than the writer gave them. Each major version has stemmers
-- of its own, and a site's searches need the words of its own. So between versions a search column is not compared.
CREATE FUNCTION miscomputed(of regclass, names text[], settings jsonb[]) RETURNS TABLE (name text, problem text, generated text)
LANGUAGE plpgsql AS $$
DECLARE
    wanted jsonb := (SELECT jsonb_object_agg(r.name, carried->'siteswitch.computed')
                     FROM unnest(names, settings) r (name, carried) WHERE carried ? 'siteswitch.computed');
BEGIN
    IF wanted IS NOT NULL THEN
        RETURN QUERY SELECT r.name, format(
            'its generated column %s has another value here. Give both sites the same functions, and then set the columns '
            'that it is made from to themselves', c.name), c.name
        FROM computed(of, names) r, computed_columns(of) c WHERE digests->label <> wanted->r.name->label AND NOT EXISTS (
            SELECT FROM pg_attribute WHERE (attrelid, attname::text) = (of, c.name) AND base_type(atttypid) = 'tsvector'::regtype
            AND other_sites_major() <> server_major());
    END IF;
END $$;

-- Such a row is not as the writer committed it, so the site serves no table until it is, or has been given up on.
CREATE FUNCTION has_miscomputed() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM unplaced u WHERE problem LIKE 'its generated column %'
                   AND NOT EXISTS (SELECT FROM waived w WHERE (w.kind, w.name) = (u.kind, u.name) OFFSET 0));
END $$;

-- At the writer, those of these rows that have a generated value of which their heads carry no digest, as after a migration
-- has computed it. A row that is listed as not fitting is left out, since its value here is not the committed one.
CREATE FUNCTION undigested(of_kind text, names text[]) RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM computed_columns(relation_of(of_kind))) THEN
        names := ARRAY(SELECT n FROM unnest(names) n
                       WHERE NOT EXISTS (SELECT FROM unplaced u WHERE (u.kind, u.name) = (of_kind, n) OFFSET 0));
        RETURN QUERY
        WITH noted (digests) AS MATERIALIZED (
            SELECT jsonb_object_agg(name, carried->'siteswitch.computed')
            FROM unnest(names, head_settings(of_kind, names)) r (name, carried))
        SELECT c.name FROM noted, computed(relation_of(of_kind), names) c WHERE (noted.digests->c.name @> c.digests) IS NOT TRUE;
    END IF;
END $$;

-- A generated value is computed again only if an UPDATE names a column that it is made from, so the writer's may be from
-- before its function was replaced. The unchanged ones are named only where the row's value turns out not to be the writer's.
CREATE FUNCTION put_computed_rows(of regclass, names text[], images jsonb[], settings jsonb[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    sources text[];
    again jsonb;
BEGIN
    IF NOT EXISTS (SELECT FROM unnest(settings) carried WHERE carried ? 'siteswitch.computed') THEN
        PERFORM put_rows(of, names, images, settings);
        RETURN;
    END IF;
    sources := ARRAY(SELECT c.name FROM generated_columns g JOIN columns c USING (relation)
                     WHERE relation = of AND g.expression::text ~ format(':varattno %s ', c.number));
    PERFORM put_rows(of, names, images, ARRAY(
        SELECT carried || jsonb_build_object('siteswitch.unchanged', ARRAY(SELECT s FROM unnest(sources) s WHERE image->s = older->s))
        FROM unnest(images, settings, images(of, names)) r (image, carried, older)));
    -- For each row, the sources of the values that differ. Its other generated values must stay as they are.
    again := (SELECT jsonb_object_agg(name, named) FROM (
        SELECT m.name, jsonb_agg(c.name) AS named FROM miscomputed(of, names, settings) m
        JOIN generated_columns g ON g.name = m.generated JOIN columns c USING (relation)
        WHERE relation = of AND g.expression::text ~ format(':varattno %s ', c.number) GROUP BY m.name) differing);
    PERFORM put_rows(of, array_agg(name), array_agg(image), array_agg(carried || jsonb_build_object(
        'siteswitch.unchanged', ARRAY(SELECT s FROM unnest(sources) s WHERE NOT again->name ? s))))
    FROM unnest(names, images, settings) r (name, image, carried) WHERE again ? name HAVING count(*) > 0;
END $$;

-- The functions that adopted tables' stored columns are computed with, each with a digest of its definition.
CREATE FUNCTION generating_functions(OUT function oid, OUT relation regclass, OUT name text, OUT digest text)
RETURNS SETOF record LANGUAGE sql STABLE AS $$
    SELECT refobjid, tgrelid, attname, md5(pg_get_functiondef(refobjid))
    FROM pg_trigger JOIN pg_attribute ON attrelid = tgrelid JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
    JOIN pg_depend ON (classid, objid, refclassid) = (d.tableoid, d.oid, 'pg_proc'::regclass)
    WHERE tgname = 'siteswitch_insert' AND position('\000t\000'::bytea IN tgargs) > 0 AND attgenerated = 's'
$$;

CREATE FUNCTION note_generating_functions() RETURNS void LANGUAGE sql AS $$
    SELECT set_config('siteswitch.generating', ARRAY(SELECT digest FROM generating_functions())::text, true)
$$;

-- The sites would replace such a function at different points in the stream of rows, and older rows would keep values
-- that neither could compute again. A definition that changes nothing passes, since some tools repeat theirs at each run.
CREATE FUNCTION expect_same_generating_functions() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    replaced record;
BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() c JOIN pg_depend d ON (refclassid, refobjid) = (c.classid, c.objid)
                   WHERE d.classid = 'pg_attrdef'::regclass)
    THEN
        RETURN;
    END IF;
    SELECT g.* INTO replaced FROM pg_event_trigger_ddl_commands() JOIN generating_functions() g ON function = objid
    WHERE strpos(coalesce(current_setting('siteswitch.generating', true), ''), digest) = 0;
    IF FOUND THEN
        RAISE insufficient_privilege USING
            MESSAGE = format('siteswitch refuses to replace %s: the generated column %s of %s would differ between the sites',
                             replaced.function::regprocedure, replaced.name, replaced.relation),
            HINT = 'Make a function with another name. Add the column anew, or from PostgreSQL 17 on use SET EXPRESSION.';
    END IF;
END $$;
