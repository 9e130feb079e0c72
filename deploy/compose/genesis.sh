#!/bin/sh
# Makes the network's keys and genesis in the current folder, the first time only.
set -eu
[ -e genesis.json ] && exit
for role in relay builder; do
	for i in 0 1 2 3; do
		rm -f "$role$i.key" # of an attempt that was interrupted
		tidewater keygen "$role" --key "$role$i.key" --address "$role$i:7700" >"$role$i.json"
	done
done
tidewater genesis --rating 200 relay?.json builder?.json
