-- Anyone can take an advisory lock. This ends each session of another user's that has kept somebody waiting for one of the
-- harness's for 3 s, and returns those users. A commit holds such a lock for that long only while it waits for its storage.
-- A migration may hold -20, and an insert -22, to the end of a transaction. Whoever can lock an adopted table gains nothing by that.
WITH held AS MATERIALIZED (
    SELECT * FROM pg_locks WHERE locktype = 'advisory' AND classid IN (21335, 21336) AND objsubid = 2
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
), intruders AS MATERIALIZED (
    SELECT DISTINCT a.pid, a.usename FROM held waiter JOIN held holder USING (classid, objid) JOIN pg_stat_activity a ON a.pid = holder.pid
    WHERE holder.granted AND waiter.waitstart < clock_timestamp() - interval '3s' AND holder.pid = ANY (pg_blocking_pids(waiter.pid))
      AND NOT pg_has_role(a.usesysid, current_user, 'MEMBER')
      AND (a.wait_event = 'SyncRep' OR a.wait_event_type IN ('IO', 'LWLock')) IS NOT TRUE
      AND NOT (classid = 21335 AND objid IN ((-20)::oid, (-22)::oid) AND EXISTS (
          SELECT FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
          WHERE tgname = 'siteswitch_insert' AND relpersistence = 'p' AND has_table_privilege(
              a.usesysid, c.oid, concat('UPDATE, DELETE', CASE WHEN current_setting('server_version_num') >= '17' THEN ', MAINTAIN' END)))))
SELECT usename FROM intruders WHERE pg_terminate_backend(pid)
