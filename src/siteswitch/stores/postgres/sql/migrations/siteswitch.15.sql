ALTER TABLE endings ADD reason text;
UPDATE endings SET reason = 'uncommitted' WHERE note = 'no site has it, and its own site never acknowledged it';
