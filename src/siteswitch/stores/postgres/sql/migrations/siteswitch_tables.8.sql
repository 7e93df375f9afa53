DROP FUNCTION IF EXISTS expect_no_row_locks, was_moved_here, may_have_set, caller_may_use, moved_numbers, repeat_named_constraints;
