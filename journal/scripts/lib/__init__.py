"""What the scripts share. Each module sets up one kind of network, and a script imports exactly one."""
