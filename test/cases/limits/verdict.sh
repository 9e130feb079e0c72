# What the cases in this folder share. Each exits with 0 if it passes, 1 while its bug shows, and 2 if the rig failed.

# play gives its arguments to press, shows the timeline, and leaves all of the output in $said.
play() {
	said=$("$(dirname "${BASH_SOURCE[0]}")/press" -every 10 "$@") || { tail -3 <<<"$said"; exit 2; }
	sed '$d' <<<"$said" | cut -c1-250
}

# figure prints one figure of the summary.
figure() { tail -1 <<<"$said" | jq ".$1 // 0"; }

# nothing_lost holds if every accepted item is in one final batch, and relays accepted four fifths of what the chain could have carried.
nothing_lost() {
	echo "of $(figure offered) items, the chain could carry $(figure carriable), and $(figure accepted) were accepted"
	echo "$(figure expired) of those expired ($(figure expired_replicated) replicated; relays count $(figure expired_at_relays)), and $(figure open) are still open"
	echo "up to $(figure most_blocks_passed) blocks passed an item over, and blocks were up to $(figure longest_gap_ms) ms apart"
	(($(figure expired) + $(figure expired_at_relays) + $(figure open) + $(figure twice_or_expired) + $(figure crashes) == 0)) &&
		(($(figure carriable) > 0 && 5 * $(figure accepted) >= 4 * $(figure carriable)))
}
