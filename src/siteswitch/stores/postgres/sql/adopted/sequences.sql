-- One site's sequences hand out odd numbers and the other's even ones, each above all that the site has seen.
-- Anyone may set a sequence, and a restore or a migration may too, so none is assumed to be as it was left.
-- No session may keep a cache of numbers, since nothing could see those or put them right.

CREATE VIEW sequences AS
SELECT d.refobjid::regclass AS relation, c.name, s.seqrelid::regclass AS sequence, s.seqincrement AS increment,
       EXISTS (SELECT FROM pg_constraint WHERE conrelid = d.refobjid AND contype = 'p' AND conkey = ARRAY[c.number] OFFSET 0)
           AS is_key,
       s.seqmax AS most, s.seqcache AS cached
FROM pg_depend d JOIN pg_sequence s ON s.seqrelid = d.objid
JOIN columns c ON (c.relation, c.number) = (d.refobjid, d.refobjsubid)
WHERE d.classid = 'pg_class'::regclass AND d.refclassid = 'pg_class'::regclass AND d.deptype IN ('a', 'i');

CREATE FUNCTION next_number(sequence regclass) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
    result numeric;
BEGIN
    EXECUTE format('SELECT last_value::numeric + CASE WHEN is_called THEN seqincrement ELSE 0 END
                    FROM %s, pg_sequence WHERE seqrelid = $1', sequence) INTO result USING sequence;
    RETURN result;
END $$;

CREATE FUNCTION highest_drawn(of regclass) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT max(number) FROM drawn WHERE sequence = of);
END $$;

CREATE FUNCTION note_drawn(of regclass, reached bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO drawn SELECT of, reached WHERE reached > coalesce(highest_drawn(of), 0);
END $$;

-- Only for the writer. The standby's sequences also pass numbers that the application chose, and which nobody drew.
CREATE FUNCTION note_positions(of regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM note_drawn(sequence, (next_number(sequence) - increment)::bigint) FROM sequences WHERE relation = of;
END $$;

-- For each of the table's columns, how far its sequence has ever counted. Null if it has none.
CREATE FUNCTION numbers_of(of regclass) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT jsonb_object_agg(name, greatest(highest_drawn(sequence), next_number(sequence) - increment))
            FROM sequences WHERE relation = of);
END $$;

-- Makes the next number one of this parity, above `seen`. Over a short way it counts, as `setval` could undo another's
-- `nextval`. A change of parity cannot, since the numbers that are drawn meanwhile are of the other parity.
CREATE FUNCTION pass_number(sequence regclass, seen bigint, parity integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    s pg_sequence := (SELECT q FROM pg_sequence q WHERE seqrelid = sequence);
    upcoming numeric := next_number(sequence);
    target numeric := greatest(upcoming, seen::numeric + 1);
BEGIN
    target := target + abs(target - parity) % 2;
    IF target = upcoming OR target > s.seqmax THEN
        RETURN;
    ELSIF s.seqcache = 1 AND target - upcoming <= 10000 AND (target - upcoming) % s.seqincrement = 0 THEN
        PERFORM nextval(sequence) FROM generate_series(1, (target - upcoming) / s.seqincrement);
    ELSE
        PERFORM pg_advisory_xact_lock(21335, -22);
        -- Another may have mended it meanwhile.
        IF next_number(sequence) < target OR abs(next_number(sequence) % 2) <> parity THEN
            PERFORM setval(sequence, target::bigint, false);
        END IF;
    END IF;
END $$;

-- A column may hold its number in any form, or none, so the rows say how far their sequences had counted. That goes for
-- one that has since been deleted too. Bare numbers count as well, since an application may have chosen them itself.
CREATE FUNCTION pass_numbers(of_kind text, names text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    own sequences[] := ARRAY(SELECT q FROM sequences q WHERE relation = (SELECT relation_of(of_kind)));
BEGIN
    PERFORM note_drawn(s.sequence, max(number::bigint) FILTER (WHERE was_drawn)),
            pass_number(s.sequence, max(number::bigint), (SELECT parity FROM adopted WHERE kind = of_kind))
    FROM unnest(names) r (name)
    LEFT JOIN LATERAL (SELECT convert_from(data, 'UTF8')::jsonb FROM revisions WHERE key = key_of(of_kind, r.name)
                       AND NOT deleted ORDER BY version + 0 DESC LIMIT 1) newest (data) ON true,
         unnest(own) s,
         unnest(ARRAY[CASE WHEN s.is_key THEN r.name ELSE data->'row'->>s.name END, data->'numbers'->>s.name],
                '{false,true}'::boolean[]) n (number, was_drawn)
    WHERE own <> '{}' AND number ~ '^[0-9]{1,18}$' GROUP BY s.sequence;
END $$;

-- Puts right each of the table's sequences that has the wrong parity or has been set back. Both are rare, and a glance
-- tells. Only then are the rows read, and with them the tombstones, whose numbers are taken too.
-- Changing an increment locks the sequence, which could deadlock an application's commit, so `lockable` says where it may.
CREATE FUNCTION mend_sequences(a adopted, lockable regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    s record;
    highest bigint;
    upcoming numeric;
    seen bigint;
BEGIN
    FOR s IN SELECT * FROM sequences WHERE relation = a.relation LOOP
        IF (s.increment, s.cached) <> (2, 1) THEN
            -- `adopt --remove` may just have set it back.
            CONTINUE WHEN (s.sequence = ANY (lockable)) IS NOT TRUE OR relation_of(a.kind) IS NULL;
            EXECUTE format('ALTER SEQUENCE %s INCREMENT BY 2 CACHE 1', s.sequence);
        END IF;
        highest := highest_drawn(s.sequence);
        upcoming := next_number(s.sequence);
        IF abs(upcoming % 2) <> a.parity OR upcoming <= highest AND highest < s.most - 1 OR s.is_key AND EXISTS (
            SELECT FROM generate_series(upcoming, upcoming + 15) n,
                 LATERAL (SELECT FROM heads WHERE key = key_of(a.kind, n::text) OFFSET 0) taken)
        THEN
            IF s.is_key THEN
                SELECT max(name::bigint) INTO seen FROM heads, name_in(key) name
                WHERE key > key_of(a.kind, '') AND key < convert_to(a.kind, 'UTF8') || '\x01'::bytea
                  AND name ~ '^[0-9]{1,18}$';
            ELSE
                EXECUTE format('SELECT max(t.%I::text::bigint) FROM %s t WHERE t.%1$I::text ~ $1', s.name, a.relation)
                INTO seen USING '^[0-9]{1,18}$';
            END IF;
            PERFORM pass_number(s.sequence, greatest(seen, highest), a.parity);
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
    RETURN (SELECT jsonb_object_agg(kind, (SELECT jsonb_object_agg(name, highest_drawn(sequence))
                                           FROM sequences WHERE relation = a.relation))
            FROM adopted a WHERE enforced);
END $$;

-- Raises the sequences above what `all_numbers` gave at the other site.
CREATE FUNCTION take_numbers(numbers jsonb) RETURNS void LANGUAGE plpgsql WITH SETTINGS SET lock_timeout = '2s' AS $$
BEGIN
    PERFORM note_drawn(sequence, reached), pass_number(sequence, reached, parity)
    FROM adopted a, LATERAL (SELECT *, (numbers->kind->>name)::bigint AS reached
                             FROM sequences WHERE relation = a.relation OFFSET 0) q
    WHERE enforced AND reached IS NOT NULL;
END $$;
