DROP FUNCTION IF EXISTS judge(write, heads, bigint), commit_writes(write[], bigint, bigint);
