#!/bin/sh
# Runs a command for each builder in turn, such as one that upgrades, restores or wipes it.
# The next builder may have the last copy of a batch, so it goes on only when all of them pass /syncz,
# and have read every batch since this script began.
#
#   deploy/roll.sh ./upgrade-builder http://builder0:7400 http://builder1:7400 ...
#
# The command gets the builder's URL, and must not end before it has stopped the old process.
set -eu
[ $# -ge 2 ] || { echo "usage: $0 COMMAND BUILDER_URL..." >&2; exit 2; }
command=$1
shift
began=$(date +%s)

all_synced() {
	for url; do
		# To curl, a redirect or a proxy's own page is a success too.
		said=$(curl -sS --max-time 10 -H "Tidewater-Read-Within: $(($(date +%s) - began))" --write-out '%{http_code}' "${url%/}/syncz" 2>&1 | tr '\n' ' ')
		[ "$said" = '{"ok":true} 200' ] || { echo "waiting for $url: $said" >&2; return 1; }
	done
}

for builder; do
	until all_synced "$@"; do sleep 2; done
	"$command" "$builder"
done
until all_synced "$@"; do sleep 2; done
