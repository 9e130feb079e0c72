#!/bin/sh
# Runs a command for each builder in turn, such as one that upgrades, restores or wipes it.
# The next builder may have the last copy of a batch, so it goes on only when all of them pass /syncz,
# and have read every batch since this script began. It refuses if one builder is set to keep more batches
# than any other, unless --keeps-disks says that the command leaves every folder as it is.
#
#   deploy/roll.sh ./wipe-builder http://builder0:7400 http://builder1:7400 ...
#   deploy/roll.sh --keeps-disks ./upgrade-builder http://builder0:7400 http://builder1:7400 ...
#   deploy/roll.sh --wait http://builder0:7400 http://builder1:7400 ...    # only waits so, before a wipe by hand
#
# The command gets the builder's URL, and must not end before it has stopped the old process.
set -eu
keeps_disks=false
[ "${1-}" != --keeps-disks ] || { keeps_disks=true; shift; }
[ $# -ge 2 ] || { echo "usage: $0 [--keeps-disks] COMMAND BUILDER_URL..., or $0 --wait BUILDER_URL..." >&2; exit 2; }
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

# status_number URL FIELD prints nothing if the builder doesn't say.
status_number() {
	curl -sS --max-time 10 --retry 3 "${1%/}/v1/status" | sed -n "s/.*\"$2\":\([0-9][0-9]*\).*/\1/p"
}

# has_stand_in BUILDER_URL ALL_URLS...: the others' /syncz speaks only for the batches that they are set to keep.
has_stand_in() {
	leaver=$1 seat=$(status_number "$1" index) keep=$(status_number "$1" keep_batches)
	shift
	if [ -z "$seat" ] || [ -z "$keep" ]; then
		echo "$leaver does not say how many batches it keeps; if the command leaves its folder as it is, give --keeps-disks" >&2
		return 1
	fi
	for url; do
		other_seat=$(status_number "$url" index) other_keep=$(status_number "$url" keep_batches)
		if [ "${other_seat:-$seat}" = "$seat" ] || [ -z "$other_keep" ]; then continue; fi
		if [ "$other_keep" -eq 0 ] || { [ "$keep" -gt 0 ] && [ "$other_keep" -ge "$keep" ]; }; then return 0; fi
	done
	echo "$leaver may have the only copy of old batches: give another builder keep_batches = $keep, or if the command leaves its folder as it is, give --keeps-disks" >&2
	return 1
}

for builder; do
	[ "$command" != --wait ] || break
	until all_synced "$@"; do sleep 2; done
	$keeps_disks || has_stand_in "$builder" "$@" || exit 1
	"$command" "$builder"
done
until all_synced "$@"; do sleep 2; done
