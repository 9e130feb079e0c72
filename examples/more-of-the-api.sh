# shellcheck shell=bash
# What docs/api.md describes and does not show. It follows that page's commands, and uses their variables and files.
seq 21 40 | jq -c '{nonce: ., fee: 3}' | tidewater submit --genesis devnet/genesis.json --relay "$RELAY" --bundle --wait
tidewater fate --api "$RELAY" --api "$BUILDER" --wait "$(jq -r '"\(.id)@\(.expiry_ms)"' story.json)"
curl -sS --fail-with-body "$BUILDER/v1/items/$ID"
curl -sS --fail-with-body "$BUILDER/v1/pool?limit=2"
curl -sS --fail-with-body "$BUILDER/v1/batches?from=0&limit=2"
curl -sS --fail-with-body "$BUILDER/v1/batches/latest/items?limit=2"
curl -sN --max-time 1 "$BUILDER/v1/stream/bodies?cursor=oldest&min_fee=3" | od -c | head -4 || true
