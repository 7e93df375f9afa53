-- One site's sequences hand out odd numbers and the other's even ones, each above all that the site has seen.
-- Anyone may set a sequence, and a restore or a migration may too, so none is assumed to be as it was left.
-- No session may keep a cache of numbers, since nothing could see those or put them right.

CREATE VIEW sequences AS
SELECT d.refobjid::regclass AS relation, c.name, s.seqrelid::regclass AS sequence, s.seqincrement AS increment,
       EXISTS (SELECT FROM pg_constraint WHERE conrelid = d.refobjid AND contype = 'p' AND conkey = ARRAY[c.number] OFFSET 0)
           AND NOT EXISTS (SELECT FROM pg_attrdef WHERE (adrelid, adnum) = (d.refobjid, c.number)
                           AND pg_get_expr(adbin, 0) <> format('nextval(%L::regclass)', s.seqrelid::regclass) OFFSET 0)
           AS is_key,  -- Its bare numbers name the rows.
       s.seqmax AS most, s.seqcache AS cached
FROM pg_depend d JOIN pg_sequence s ON s.seqrelid = d.objid
JOIN columns c ON (c.relation, c.number) = (d.refobjid, d.refobjsubid)
WHERE d.classid = 'pg_class'::regclass AND d.refclassid = 'pg_class'::regclass AND d.deptype IN ('a', 'i');

CREATE FUNCTION next_number(sequence regclass) RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT last + CASE WHEN is_called THEN seqincrement ELSE 0 END FROM read_sequence(sequence), pg_sequence WHERE seqrelid = sequence);
END $$;

-- The highest number that it has handed out, or been set past. Unlike `pg_sequence_last_value`, this does not take the
-- lock by which a commit finds the sequences that its transaction has used.
CREATE FUNCTION last_number(sequence regclass) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT greatest(last - (NOT is_called)::integer, -9223372036854775808) FROM read_sequence(sequence));
END $$;

CREATE FUNCTION highest_drawn(of regclass) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT max(number) FROM drawn WHERE sequence = of);
END $$;

CREATE FUNCTION note_drawn(of regclass, reached bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO drawn SELECT of, reached WHERE coalesce(reached > highest_drawn(of), reached IS NOT NULL);
END $$;

-- As `all_numbers`, for the sequences that this transaction has locked, and so may have set. Its caller may have no right
-- to know a number, so each is null, and the guard asks `present_numbers`. But only this session sees one that it has altered.
CREATE FUNCTION moved_numbers(used regclass[], altered regclass[]) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        WITH own AS MATERIALIZED (
            SELECT kind, q.name, q.sequence
            FROM unnest(used || altered) u, LATERAL (SELECT * FROM sequences WHERE sequence = u OFFSET 0) q
            JOIN adopted USING (relation) WHERE enforced
            UNION ALL SELECT 'loose sequences', name, sequence FROM loose_sequences WHERE sequence = ANY (used || altered))
        SELECT coalesce(jsonb_object_agg(kind, numbers), '{}') FROM (
            SELECT kind, jsonb_object_agg(name, CASE WHEN sequence = ANY (altered) THEN last_number(sequence) END) AS numbers
            FROM own GROUP BY kind) kinds);
END $$;

-- For the guard's own connection, which sees a `setval` that has yet to commit. If none is `wanted`, it reads them all.
-- Then it passes over a sequence that is being altered, since that may be the work of the very transaction that waits for it.
CREATE FUNCTION present_numbers(wanted jsonb) RETURNS jsonb LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    RETURN (
        WITH own AS MATERIALIZED (
            SELECT kind, q.name, q.sequence FROM (
                SELECT kind, s.name, s.sequence FROM adopted a, LATERAL (SELECT * FROM sequences WHERE relation = a.relation OFFSET 0) s
                WHERE enforced AND (wanted IS NULL OR wanted ? kind)
                UNION ALL SELECT 'loose sequences', name, sequence FROM loose_sequences) q
            WHERE CASE WHEN wanted IS NOT NULL THEN wanted->kind ? q.name
                ELSE q.sequence NOT IN (SELECT relation FROM pg_locks WHERE (locktype, mode) = ('relation', 'AccessExclusiveLock')) END)
        SELECT coalesce(jsonb_object_agg(kind, numbers), '{}') FROM (
            SELECT kind, jsonb_object_agg(name, coalesce((wanted->kind->>name)::bigint, last_number(sequence))) AS numbers
            FROM own GROUP BY kind) kinds);
END $$;

-- Only for the writer. The standby's sequences are ahead by numbers that nobody drew.
CREATE FUNCTION note_positions(of regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM note_drawn(sequence, last_number(sequence)) FROM sequences WHERE relation = of;
END $$;

-- For each of the table's columns, how far its sequence has ever counted. Null if it has none.
CREATE FUNCTION numbers_of(of regclass) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT jsonb_object_agg(name, greatest(highest_drawn(sequence), last_number(sequence)))
            FROM sequences WHERE relation = of);
END $$;

-- The first number of this parity that is above `seen`, and that the sequence has not handed out.
CREATE FUNCTION number_after(sequence regclass, seen bigint, parity integer) RETURNS numeric LANGUAGE sql AS $$
    SELECT n + abs(n - parity) % 2 FROM greatest(next_number(sequence), seen::numeric + 1) n
$$;

-- Makes that the next number, and leaves the session's `currval` and `lastval` as they are.
-- `setval` could undo another's `nextval`. So a sequence that is `sound` is set only if nobody else is using it.
CREATE FUNCTION set_number(sequence regclass, seen bigint, parity integer, sound boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('lock_timeout', CASE WHEN sound THEN '1ms' ELSE '0' END, true);
    IF sound THEN  -- LOCK takes no sequence.
        EXECUTE (SELECT format('ALTER SEQUENCE %s OWNER TO %s', sequence, relowner::regrole) FROM pg_class WHERE oid = sequence);
    END IF;
    PERFORM pg_advisory_xact_lock(21335, -22);
    PERFORM setval(sequence, target::bigint, false) FROM number_after(sequence, seen, parity) target, pg_sequence
    WHERE seqrelid = sequence AND target <= seqmax AND target > next_number(sequence);
    RAISE SQLSTATE 'SW003';  -- The rollback frees the locks, and undoes no `setval`.
EXCEPTION WHEN SQLSTATE 'SW003' OR lock_not_available THEN
END $$;

-- PostgreSQL logs one draw in 33. Only that one makes its transaction a write, which the replica and the journal hear of, and
-- other sessions go on drawing while it commits. So each session may have been given that many numbers beyond those `seen`.
CREATE FUNCTION past_unlogged_draws(sequence regclass, seen bigint, sessions integer) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT seen + least(2 * 33 * sessions, greatest(seqmax::numeric - seen, 0) / 16) FROM pg_sequence WHERE seqrelid = sequence);
END $$;

-- As `set_number`, but only for the harness's own sessions. Over a short way it counts, which is safe whoever else draws.
-- A change of parity cannot, since the numbers that are drawn meanwhile are of the other parity.
-- A database that has yet to be admitted, or made whole, may have forgotten its last draws, so it leaves a margin.
CREATE FUNCTION pass_number(sequence regclass, seen bigint, parity integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    s pg_sequence := (SELECT q FROM pg_sequence q WHERE seqrelid = sequence);
    target numeric;
    gap numeric;
BEGIN
    IF (SELECT abs(life) <> life_number() OR owed > 0 AND (SELECT rows FROM floors) = 0 FROM store_states WHERE store = 'rows') THEN
        PERFORM set_number(sequence, past_unlogged_draws(sequence, seen, current_setting('max_connections')::integer), parity,
                           sound => false);
        RETURN;
    END IF;
    target := number_after(sequence, seen, parity);
    gap := target - next_number(sequence);
    IF gap <= 0 OR target > s.seqmax THEN
        RETURN;
    ELSIF s.seqcache = 1 AND gap <= 10000 AND gap % s.seqincrement = 0 THEN
        PERFORM nextval(sequence) FROM generate_series(1, gap / s.seqincrement);
    ELSE
        PERFORM set_number(sequence, seen, parity, sound => false);
    END IF;
END $$;

-- A column may hold its number in any form, or one that the application chose. So the rows' values say nothing, and their
-- revisions say how far the sequences had counted. That goes for a row that has since been deleted too.
CREATE FUNCTION pass_numbers(of_kind text, names text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    own sequences[] := ARRAY(SELECT q FROM sequences q WHERE relation = (SELECT relation_of(of_kind)));
BEGIN
    PERFORM note_drawn(s.sequence, max(number)),
            pass_number(s.sequence, max(number), (SELECT parity FROM adopted WHERE kind = of_kind))
    FROM unnest(names) r (name),
         LATERAL (SELECT convert_from(data, 'UTF8')::jsonb FROM revisions WHERE key = key_of(of_kind, r.name)
                  AND NOT deleted ORDER BY version + 0 DESC LIMIT 1) newest (data),
         unnest(own) s, CAST(data->'numbers'->>s.name AS bigint) number
    WHERE own <> '{}' AND number IS NOT NULL GROUP BY s.sequence;
    IF EXISTS (SELECT FROM loose) THEN
        PERFORM take_loose_numbers(jsonb_object_agg(key, highest)) FROM (
            SELECT n.key, max(value::bigint) AS highest FROM unnest(names) r (name),
                 LATERAL (SELECT data FROM revisions WHERE key = key_of(of_kind, r.name) AND NOT deleted
                          ORDER BY version + 0 DESC LIMIT 1) newest,
                 jsonb_each_text(CASE WHEN position('"": {' IN data) > 0 THEN convert_from(data, 'UTF8')::jsonb->'numbers'->'' END) n
            GROUP BY n.key) carried HAVING count(*) > 0;
    END IF;
END $$;

-- Puts right a sequence that has the wrong parity or has been set back. It runs in the application's sessions, so it draws no
-- number. Changing an increment locks the sequence, which could deadlock an application's commit, so `lockable` says whether it
-- may. Returns the next number, or null if it has had to leave the sequence as it is.
CREATE FUNCTION mend_sequence(sequence regclass, parity integer, lockable boolean) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
    s pg_sequence := (SELECT q FROM pg_sequence q WHERE seqrelid = sequence);
    highest bigint := highest_drawn(sequence);
    upcoming numeric;
BEGIN
    IF (s.seqincrement, s.seqcache) <> (2, 1) THEN
        -- A client may take a block of numbers for each draw, so another increment is never changed. `check` names it.
        IF lockable IS NOT TRUE OR s.seqincrement NOT IN (1, 2) THEN
            RETURN NULL;
        END IF;
        EXECUTE format('ALTER SEQUENCE %s INCREMENT BY 2 CACHE 1', sequence);
    END IF;
    upcoming := next_number(sequence);
    IF abs(upcoming % 2) <> parity OR upcoming <= highest AND highest < s.seqmax - 1 THEN
        PERFORM set_number(sequence, CASE WHEN upcoming <= highest THEN past_unlogged_draws(sequence, highest, 1) ELSE highest END,
                           parity, sound => false);
        upcoming := next_number(sequence);
    END IF;
    RETURN upcoming;
END $$;

-- The same for each of the table's. One that is about to reach keys which are taken, by rows or tombstones, passes them.
CREATE FUNCTION mend_sequences(a adopted, lockable regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    s record;
    upcoming numeric;
    taken bigint;
    passed bigint;
BEGIN
    FOR s IN SELECT * FROM sequences WHERE relation = a.relation LOOP
        -- `adopt --remove` may just have set it back.
        upcoming := mend_sequence(s.sequence, a.parity, s.sequence = ANY (lockable) AND relation_of(a.kind) IS NOT NULL);
        CONTINUE WHEN upcoming IS NULL;
        passed := NULL;
        WHILE s.is_key LOOP
            SELECT n INTO taken FROM generate_series(upcoming + 15, upcoming, -1) n,
                 LATERAL (SELECT FROM heads WHERE key = key_of(a.kind, n::text) OFFSET 0) head LIMIT 1;
            EXIT WHEN NOT FOUND;
            passed := taken;
            upcoming := taken::numeric + 1;
        END LOOP;
        IF passed IS NOT NULL THEN
            PERFORM set_number(s.sequence, passed, a.parity, sound => true);
        END IF;
    END LOOP;
END $$;

-- The parity comes from the caller, since a database may be a copy of the other site's.
CREATE FUNCTION tend_sequences(of_kind text, own_parity integer) RETURNS void LANGUAGE plpgsql
WITH SETTINGS SET lock_timeout = '200ms' AS $$
BEGIN
    UPDATE adopted SET parity = own_parity WHERE kind = of_kind AND parity <> own_parity;
    PERFORM mend_sequences(a, ARRAY(SELECT sequence FROM sequences WHERE relation = a.relation))
    FROM adopted a WHERE kind = of_kind AND enforced;
    PERFORM note_positions(relation_of(of_kind)) FROM fence WHERE writable;
    DELETE FROM drawn d USING sequences q
    WHERE q.relation = (SELECT relation_of(of_kind)) AND d.sequence = q.sequence AND number < highest_drawn(q.sequence);
END $$;

CREATE FUNCTION all_numbers() RETURNS jsonb LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    PERFORM note_positions(relation) FROM adopted, fence WHERE enforced AND writable;
    PERFORM note_drawn(sequence, last_number(sequence)) FROM loose_sequences, fence WHERE writable;
    RETURN (SELECT jsonb_object_agg(kind, numbers) FROM (
        SELECT kind, (SELECT jsonb_object_agg(name, highest_drawn(sequence)) FROM sequences WHERE relation = a.relation)
        FROM adopted a WHERE enforced
        UNION ALL SELECT 'loose sequences', jsonb_object_agg(name, highest_drawn(sequence)) FROM loose_sequences HAVING count(*) > 0
    ) kinds (kind, numbers));
END $$;

-- Raises the sequences above what `all_numbers` gave at the other site.
CREATE FUNCTION take_numbers(numbers jsonb) RETURNS void LANGUAGE plpgsql WITH SETTINGS SET lock_timeout = '2s' AS $$
BEGIN
    PERFORM note_drawn(sequence, reached), pass_number(sequence, reached, parity)
    FROM adopted a, LATERAL (SELECT *, (numbers->kind->>name)::bigint AS reached
                             FROM sequences WHERE relation = a.relation OFFSET 0) q
    WHERE enforced AND reached IS NOT NULL;
    PERFORM take_loose_numbers(numbers->'loose sequences');
END $$;

-- Before the database is admitted in a new life, with the numbers that the journal has.
CREATE FUNCTION pass_forgotten_draws(known jsonb) RETURNS void LANGUAGE plpgsql WITH SETTINGS SET lock_timeout = '2s' AS $$
BEGIN
    PERFORM take_numbers(known);
    INSERT INTO bookmarks AS b VALUES ('passed the draws of earlier lives', life())
    ON CONFLICT (name) DO UPDATE SET value = excluded.value WHERE b.value <> excluded.value;
    IF FOUND THEN
        PERFORM pass_number(sequence, greatest(last_number(sequence), highest_drawn(sequence)), parity) FROM (
            SELECT sequence, parity FROM adopted a, LATERAL (SELECT * FROM sequences WHERE relation = a.relation OFFSET 0) q WHERE enforced
            UNION ALL SELECT sequence, parity FROM loose_sequences OFFSET 0) kept;
    END IF;
EXCEPTION WHEN insufficient_privilege THEN  -- `check` names the grant. The shard's other keys need not wait for it.
END $$;

-- For a table that is about to get a row. By the commit, a sequence that was just set back would have repeated its numbers.
CREATE FUNCTION mend_before_use(of_kind text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM mend_sequences(a, '{}') FROM adopted a WHERE kind = of_kind AND enforced;
    IF EXISTS (SELECT FROM loose) THEN
        PERFORM mend_sequence(sequence, parity, false) FROM loose_sequences WHERE sequence::oid = ANY (ARRAY(
            SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON (classid, objid) = (d.tableoid, d.oid) WHERE adrelid = relation_of(of_kind)));
    END IF;
END $$;

-- The number that this session last drew from it, which no restart changes. Null if there is none.
CREATE FUNCTION own_last_draw(sequence regclass) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    RETURN currval(sequence);
EXCEPTION WHEN object_not_in_prerequisite_state THEN
    RETURN NULL;
END $$;

-- After a command that may have restarted these sequences, or those of these tables. It holds their locks, so any other
-- transaction that drew from them has ended.
CREATE FUNCTION mend_restarted(defined oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    s record;
BEGIN
    FOR s IN
        SELECT * FROM (
            SELECT sequence, parity FROM adopted a, LATERAL (SELECT * FROM sequences WHERE relation = a.relation OFFSET 0) q
            WHERE enforced AND a.relation::oid = ANY (defined)
            UNION ALL SELECT sequence, parity FROM loose_sequences WHERE sequence::oid = ANY (defined) OFFSET 0) kept
        WHERE (SELECT age(xmin) <= 0 FROM pg_class WHERE oid = sequence)
    LOOP
        PERFORM note_drawn(s.sequence, own_last_draw(s.sequence));
        PERFORM mend_sequence(s.sequence, s.parity, lockable => true);
    END LOOP;
END $$;
