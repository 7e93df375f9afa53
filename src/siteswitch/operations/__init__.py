"""What controllers do: each operation is a procedure that is safe to run again."""
