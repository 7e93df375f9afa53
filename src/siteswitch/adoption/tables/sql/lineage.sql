-- A revision knows its columns by name. So once a migration has given one column another's name, the two sites mean
-- different things by it until both have run that. No site serves a table whose rows were placed under the wrong meaning.
--
-- A table's lineage maps each column's name to its origin: the name that the column had when `adopt` last compared the
-- table, or was added under. The same statements give the same lineage at both sites, whatever the columns' numbers.
-- The notes of rewrites.sql carry the writer's. adoption/command/lineages.py compares the sites'.

CREATE TABLE lineages (
    relation regclass PRIMARY KEY,
    -- The version at which `adopt` began it. Only lineages that began together can be compared.
    since bigint NOT NULL DEFAULT 0,
    -- Each that the table has had since, in order. It is empty until a column is added, dropped or renamed.
    history jsonb[] NOT NULL DEFAULT '{}',
    -- A name has passed from one column to another.
    traded boolean NOT NULL DEFAULT false,
    -- After that, the standby has placed a row that was written before it.
    misplaced boolean NOT NULL DEFAULT false,
    -- `adopt` has taken in a trade that one site has yet to make, since that site's `migrate` will know it for a second run.
    excused boolean NOT NULL DEFAULT false,
    -- The origins of the columns that were dropped, and of those among them that were dropped while this site wrote.
    -- A column that is added again keeps its origin, since a standby may only have lost it by mistake. At the writer its
    -- values are new ones, and it is said to be reborn.
    dropped text[] NOT NULL DEFAULT '{}',
    dropped_as_writer text[] NOT NULL DEFAULT '{}'
);

CREATE FUNCTION lineage_of(of regclass) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    latest jsonb := (SELECT history[cardinality(history)] FROM lineages WHERE relation = of);
BEGIN
    RETURN (SELECT jsonb_object_agg(attname, coalesce(latest->>attname, attname)) FROM pg_attribute
            WHERE attrelid = of AND attnum > 0 AND NOT attisdropped);
END $$;

-- Whether some name means one column in this lineage and another in that.
CREATE FUNCTION clash(this jsonb, that jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN EXISTS (SELECT FROM jsonb_each(this) WHERE that->key <> value);

-- For the event trigger, when a command has changed the table's columns. True if it has added a dropped one again, and
-- the other site may have written rows since it did the same.
CREATE FUNCTION extend_lineage(of regclass) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    earlier jsonb[] := (SELECT history FROM lineages WHERE relation = of);
    before jsonb := (SELECT jsonb_object_agg(name, coalesce(earlier[cardinality(earlier)]->>name, name))
                     FROM columns_before() WHERE relation = of);
    after jsonb := '{}';
    gone text[] := ARRAY(SELECT before->>name FROM columns_before()
                         WHERE relation = of AND number NOT IN (SELECT number FROM watched_columns() WHERE relation = of));
    c record;
BEGIN
    FOR c IN
        SELECT now.name, coalesce(before->>was.name, now.name) AS origin
        FROM watched_columns() now LEFT JOIN columns_before() was USING (relation, number) WHERE relation = of ORDER BY number
    LOOP
        -- A column that is added under the origin of one that is still there is not that one.
        WHILE EXISTS (SELECT FROM jsonb_each_text(after) WHERE value = c.origin) LOOP
            c.origin := c.origin || '+';
        END LOOP;
        after := after || jsonb_build_object(c.name, c.origin);
    END LOOP;
    IF after = before AND gone = '{}' OR NOT EXISTS (SELECT FROM adopted WHERE relation = of AND enforced) THEN
        RETURN false;
    END IF;
    earlier := coalesce(nullif(earlier, '{}'), ARRAY[before]);
    INSERT INTO lineages VALUES (of) ON CONFLICT (relation) DO NOTHING;
    UPDATE lineages SET history = earlier || after, traded = traded OR EXISTS (SELECT FROM unnest(earlier) e WHERE clash(e, after)),
        dropped = dropped || gone, dropped_as_writer = dropped_as_writer || CASE WHEN (SELECT writable FROM fence) THEN gone END
    WHERE relation = of;
    RETURN EXISTS (
        SELECT FROM lineages, jsonb_each_text(after) WHERE relation = of AND value = ANY (dropped) AND NOT before ? key
        AND (excused OR EXISTS (SELECT FROM arrived_changes(9223372036854775807) WHERE relation_of(kind) = of)));
END $$;

CREATE FUNCTION reborn_columns(of regclass) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT value FROM lineages, jsonb_each_text(lineage_of(of)) WHERE relation = of AND value = ANY (dropped_as_writer));
END $$;

CREATE FUNCTION has_traded(of regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM lineages WHERE relation = of AND traded AND NOT excused);
END $$;

-- What the note of a change says of it. Null unless a name has passed to another column, or to a reborn one.
CREATE FUNCTION noted_lineage(of regclass) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT jsonb_build_object('since', since, 'lineage', lineage_of(of), 'traded', traded, 'reborn', reborn)
            FROM lineages, reborn_columns(of) reborn WHERE relation = of AND NOT excused AND (traded OR reborn <> '{}'));
END $$;

-- For the standby, as it places these rows. Only those that the writer wrote after its own trade have this site's names.
CREATE FUNCTION note_misplaced(of_kind text, names text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    of regclass := relation_of(of_kind);
    first bigint;
BEGIN
    IF has_traded(of) AND (SELECT writable FROM fence) IS NOT TRUE THEN
        SELECT min((body->>'first')::bigint) INTO first FROM true_notes, lineages
        WHERE key = key_of('siteswitch:change', of_kind) AND relation = of AND (body->>'since')::bigint = since
          AND body @> '{"traded": true}' AND NOT clash(body->'lineage', lineage_of(of));
        UPDATE lineages SET misplaced = true WHERE relation = of AND NOT misplaced AND EXISTS (
            SELECT FROM unnest(names) name JOIN heads ON key = key_of(of_kind, name)
            WHERE NOT deleted AND (version >= first) IS NOT TRUE);
    END IF;
END $$;

-- Why a table here may hold values under the wrong names, and the way out. Null if none does.
-- A site that has once had the other's lineage has made its trade, and may have gone on to make its own.
CREATE FUNCTION misnamed_columns() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((
        SELECT format('the other site has given a column of %s another''s name. Run the same statements here, and then `adopt`',
                      min(substr(kind, 7)))
        FROM (SELECT DISTINCT ON (kind) * FROM arrived_changes(9223372036854775807) WHERE body ? 'lineage'
              ORDER BY kind, version DESC) n JOIN adopted a USING (kind) LEFT JOIN lineages USING (relation),
             LATERAL (SELECT body @> '{"traded": true}' AND bool_or(clash(had, body->'lineage')) AND NOT bool_or(had @> (body->'lineage'))
                             OR NOT to_jsonb(coalesce(dropped, '{}')) @> (body->'reborn')
                      FROM unnest(history || lineage_of(relation)) had) h (lags)
        WHERE lags AND copied AND excused IS NOT TRUE AND (body->>'since')::bigint = coalesce(since, 0) HAVING count(*) > 0
    ), (
        SELECT format('a column of %s has taken another''s name here, and rows from before that have arrived since. '
                      'Run the same statements at the other site if it lacks them, and then `adopt`', min(substr(kind, 7)))
        FROM lineages JOIN adopted USING (relation) WHERE misplaced HAVING count(*) > 0));
END $$;

-- Before a failover promotes this site. Nothing here can tell such a table's true rows, so it is no copy of the writer's.
CREATE FUNCTION distrust_misplaced() RETURNS void LANGUAGE sql WITH SETTINGS AS $$
    UPDATE adopted SET whole = false WHERE relation IN (SELECT relation FROM lineages WHERE misplaced)
$$;

-- For `adopt`. A Django migration that changes rows leaves a note of the tables that it used: see django/migrating.py.
CREATE FUNCTION lineage_report(OUT kind text, OUT since bigint, OUT origins jsonb, OUT traded boolean, OUT dropped text[],
                               OUT reborn text[], OUT excusable boolean)
RETURNS SETOF record LANGUAGE sql STABLE WITH SETTINGS AS $$
    SELECT kind, coalesce(since, 0), lineage_of(relation), traded IS TRUE, coalesce(dropped, '{}'), reborn_columns(relation),
           excused IS TRUE OR noted_lineage(relation) IS NOT NULL AND EXISTS (
        SELECT FROM true_notes WHERE key > key_of('django:migration', '') AND key < 'django:migration\001'::bytea
        AND version > since AND body->'tables' ? substr(kind, 7))
    FROM adopted LEFT JOIN lineages USING (relation) WHERE enforced AND copied AND lineage_of(relation) IS NOT NULL
$$;

-- `adopt` has compared the table at this version, unless it has changed meanwhile. If the sites' lineages were `alike`,
-- they begin again.
CREATE FUNCTION settle_lineage(of_kind text, at bigint, alike boolean) RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    of regclass := (SELECT relation FROM adopted WHERE kind = of_kind AND (verified->>'at')::bigint = at);
BEGIN
    IF of IS NOT NULL THEN
        DELETE FROM lineages WHERE relation = of AND alike;
        INSERT INTO lineages (relation, since, excused) VALUES (of, CASE WHEN alike THEN at ELSE 0 END, NOT alike)
        ON CONFLICT (relation) DO UPDATE SET misplaced = false, excused = true;
    END IF;
END $$;
