# Earlier, at `c006061`

These runs are now in [runs/measurements.md](runs/measurements.md#earlier-at-c006061).
