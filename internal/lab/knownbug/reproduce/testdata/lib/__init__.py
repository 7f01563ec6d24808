"""What the Python scripts share. ../../reproduce_test.go says how they are run."""
