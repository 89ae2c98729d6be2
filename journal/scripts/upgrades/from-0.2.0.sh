#!/usr/bin/env bash
# A network of release 0.2.0 (390b6090) is upgraded one machine at a time, while that release's Python client pays.
# TALLYPORT_BIN and OLD_BIN are the folders of the new and the old binaries, and OLD_CLIENT is that release's clients/python.
# It exits 0 if all is whole, 1 if not, and 2 if it could not try. KEEP=1 keeps the scratch folder. It uses ports 18000 to 18099.
# PAUSE=130 repeats the old payments only after that many seconds. REBUILD=1 ends with the loss and rebuilding of a shard.
[[ -x ${TALLYPORT_BIN:-}/tallyport && -x ${OLD_BIN:-}/tallyport && -d ${OLD_CLIENT:-}/src/tallyport ]] ||
  { echo "COULD NOT TRY: set TALLYPORT_BIN, OLD_BIN and OLD_CLIENT"; exit 2; }
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(realpath "$OLD_CLIENT/src") exec python3 -u "$(dirname "$0")/upgrade.py" 2
