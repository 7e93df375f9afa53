-- Removing old revisions, and the queue of bodies to remove.

-- The queue is served in the order of `due`. Dating new entries back puts deleted bodies before superseded ones, and
-- both before every repeated sweep.
CREATE FUNCTION discard(bodies body_name[], again boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lock_housekeeping();
    INSERT INTO garbage AS g
    SELECT DISTINCT b.*, again, now(), now() - interval '1 day' * (1 + again::integer)
    FROM unnest(bodies) b WHERE b.store IS NOT NULL
    ON CONFLICT (version, key, store) DO UPDATE
    SET recurring = g.recurring OR again, added = now(), due = least(g.due, excluded.due);
END $$;

-- Requests age by a clock that cannot leap. It moves only by the small steps that housekeeping sees the wall
-- clock take, so it can fall behind, and then they are kept for longer.
CREATE SEQUENCE steady_ms;
CREATE SEQUENCE wall_ms;
ALTER TABLE requests ALTER added SET DEFAULT to_timestamp(coalesce(pg_sequence_last_value('steady_ms'), 0) / 1000.0);
ALTER TABLE refusals ALTER added SET DEFAULT to_timestamp(coalesce(pg_sequence_last_value('steady_ms'), 0) / 1000.0);

-- It needs the lock for housekeeping.
CREATE FUNCTION tick() RETURNS timestamptz LANGUAGE plpgsql AS $$
DECLARE
    wall bigint := 1000 * extract(epoch FROM clock_timestamp());
    step bigint := wall - (SELECT last_value FROM wall_ms);
    steady bigint := last_value FROM steady_ms;
BEGIN
    IF step NOT BETWEEN 0 AND 1000 THEN
        steady := setval('steady_ms', steady + CASE WHEN step BETWEEN 0 AND 10000 THEN step ELSE 0 END);
        PERFORM setval('wall_ms', wall);
    END IF;
    RETURN to_timestamp(steady / 1000.0);
END $$;

-- Whether this is the data of a copy of an adopted bucket's object.
CREATE FUNCTION is_original(data bytea) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN substring(data FOR 21) = '\000siteswitch original\000'::bytea;

-- A key's newest tombstone stays for good, so that a copy of the key's revisions carries its last delete. So does
-- its newest settled one, since a failover may yet undo a later one with its transaction.
CREATE FUNCTION retire(deleted_through bigint, superseded_through bigint, keep integer, most integer, spared bytea[])
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    due record;
    newest_delete bigint;
    settled_delete bigint;
    cut bigint;
    gone record;
    removed integer := 0;
    of_deleted body_name[];
    of_superseded body_name[];
    forgotten timestamptz;
BEGIN
    PERFORM lock_housekeeping(), allow_changes();
    -- A backup may hold writes that have since been lost. Until it has set them aside, they replace nothing.
    IF NOT EXISTS (SELECT FROM store_states WHERE store = 'rows' AND life = life_number()
                     AND owed <= (SELECT min(version) FROM current_marks() WHERE lane IN ('rows', 'tombstones'))) THEN
        RETURN 0;
    END IF;
    FOR due IN
        SELECT key, array_agg(ctid) AS entries FROM (
            (SELECT ctid, * FROM retirements WHERE for_delete AND version <= deleted_through
             ORDER BY version LIMIT 1000 + 2 * most)
            UNION ALL
            (SELECT ctid, * FROM retirements WHERE NOT for_delete AND version <= superseded_through
               AND key NOT IN (SELECT unnest(spared))
             ORDER BY version LIMIT 1000 + 2 * most)) queued
        GROUP BY key ORDER BY bool_or(for_delete) DESC, min(version)
    LOOP
        SELECT last_delete, CASE WHEN last_delete <= deleted_through THEN last_delete ELSE coalesce(
            (SELECT max(version) FROM history WHERE key = due.key AND version <= deleted_through AND deleted), 0) END
        INTO newest_delete, settled_delete FROM heads WHERE key = due.key;
        cut := greatest(settled_delete,
            (SELECT version FROM history WHERE key = due.key AND version <= superseded_through
               AND due.key <> ALL (spared)
             ORDER BY version DESC OFFSET keep - 1 LIMIT 1));

        IF cut > 0 THEN
            FOR gone IN
                DELETE FROM revisions WHERE ctid = ANY (ARRAY(
                    SELECT place FROM history
                    WHERE key = due.key AND version < cut AND version NOT IN (newest_delete, settled_delete)
                    ORDER BY version LIMIT most - removed))
                RETURNING version, (version, key, store)::body_name AS body,
                          CASE WHEN is_original(data) THEN data END AS original
            LOOP
                IF gone.original IS NOT NULL THEN
                    INSERT INTO originals VALUES (due.key, gone.version, gone.original) ON CONFLICT (key, version) DO NOTHING;
                END IF;
                removed := removed + 1;
                IF gone.version < newest_delete THEN
                    of_deleted := of_deleted || gone.body;
                ELSE
                    of_superseded := of_superseded || gone.body;
                END IF;
            END LOOP;
        END IF;
        EXIT WHEN removed >= most;
        DELETE FROM retirements WHERE ctid = ANY (due.entries);
    END LOOP;
    PERFORM discard(of_deleted, true), discard(of_superseded, false);

    forgotten := tick() - interval '2 hours';
    DELETE FROM requests WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM requests WHERE added < forgotten LIMIT 50000));
    -- A frozen writer may wake at any time, so a refusal goes only once `is_refused` no longer needs it.
    DELETE FROM refusals WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM refusals WHERE version <= (SELECT rows FROM floors) LIMIT 50000));
    RETURN removed;
END $$;

-- For a backup of a history that was given up. The bodies that it had queued may be current in this one.
CREATE FUNCTION erase_range(low bigint, high bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    keys bytea[];
BEGIN
    PERFORM lock_housekeeping();
    PERFORM close_gate();
    PERFORM allow_changes(), lock_stripe(s) FROM generate_series(0, 1023) s;
    WITH gone AS (DELETE FROM revisions WHERE low < version AND version < high RETURNING key)
    SELECT array_agg(key) INTO keys FROM gone;
    DELETE FROM garbage;
    DELETE FROM later_sweeps;
    PERFORM rebuild_heads(keys), make_durable();
END $$;

-- A body that is still named leaves the queue. It comes back when its revision is retired or its loss released.
CREATE FUNCTION due_garbage(of_store text, most integer) RETURNS SETOF body_name LANGUAGE plpgsql AS $$
DECLARE
    g record;
    listed integer := 0;
BEGIN
    PERFORM lock_housekeeping();
    WITH back AS (
        DELETE FROM later_sweeps WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM later_sweeps WHERE store = of_store AND due <= now() ORDER BY due LIMIT 20))
        RETURNING *)
    INSERT INTO garbage SELECT b.*, true, added, due FROM back, unnest(bodies) b ON CONFLICT (version, key, store) DO NOTHING;

    FOR g IN
        SELECT ctid, version, key, store FROM garbage WHERE store = of_store AND due <= now()
        ORDER BY due LIMIT 10000 + most
    LOOP
        EXIT WHEN listed >= most;
        IF (g.key, g.store) IN (SELECT key, store FROM revisions WHERE version = g.version
                                UNION ALL SELECT key, store FROM stranded WHERE version = g.version OFFSET 0) THEN
            DELETE FROM garbage WHERE ctid = g.ctid;
        ELSE
            listed := listed + 1;
            RETURN NEXT (g.version, g.key, g.store)::body_name;
        END IF;
    END LOOP;
    -- The removal of a revision must outlast a crash before its body may go.
    IF listed > 0 THEN
        PERFORM make_durable();
    END IF;
END $$;

-- A deleted body is swept again after about 10 seconds, 5 minutes, 3 hours and a day. So is a superseded file, from a
-- minute on, since a late copy can put it back. Late content loses to its removal's timestamp.
CREATE FUNCTION swept(bodies body_name[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    b body_name;
    g garbage;
    far_off garbage[];
BEGIN
    PERFORM lock_housekeeping();
    FOREACH b IN ARRAY bodies LOOP
        DELETE FROM garbage WHERE (version, key, store) = (b.version, b.key, b.store) RETURNING * INTO g;
        CONTINUE WHEN NOT (FOUND AND (g.recurring OR g.store = 'blobs') AND now() < g.added + '1 day');
        g.due := least(
            now() + greatest(CASE WHEN g.recurring THEN interval '10 s' ELSE '1 minute' END, 30 * (now() - g.added)),
            g.added + '1 day');
        IF g.due < now() + '20 minutes' THEN
            INSERT INTO garbage SELECT (g).*;
        ELSE
            far_off := far_off || g;
        END IF;
    END LOOP;
    INSERT INTO later_sweeps
    SELECT store, max(added), max(due), array_agg((version, key, store)::body_name)
    FROM unnest(far_off) GROUP BY store, date_trunc('minute', added);
END $$;
