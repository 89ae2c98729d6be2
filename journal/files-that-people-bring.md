# Files that people bring
