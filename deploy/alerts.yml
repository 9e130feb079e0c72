# docs/operations.md says what to do about each of these.
groups:
  - name: tidewater
    rules:
      # Six ticks of 500 ms. With a longer tick, raise it.
      - alert: TidewaterLongWait
        expr: histogram_quantile(0.99, sum by (job, shard, le) (rate(tidewater_wait_seconds_bucket[2m]))) > 3
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 1% of the items of shard {{ $labels.shard }} wait over six ticks for a builder.

      # For blocks 1 or 2 s apart.
      - alert: TidewaterSlowFinal
        expr: >-
          histogram_quantile(0.99, sum by (job, shard, le) (
          rate(tidewater_final_seconds_bucket[2m]) * on (job, instance) group_left (shard) tidewater_seat_info)) > 15
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 1% of the items of shard {{ $labels.shard }} take over 15 s to become final.

      - alert: TidewaterShardRefusing
        expr: >-
          sum by (job, shard) (rate(tidewater_submissions_total{outcome=~"refused|failed",code!="over_quota"}[2m]) * on (job, instance) group_left (shard) tidewater_seat_info)
          / sum by (job, shard) (rate(tidewater_submissions_total{outcome!="invalid"}[2m]) * on (job, instance) group_left (shard) tidewater_seat_info) > 0.1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The relays of shard {{ $labels.shard }} refuse, or can't confirm, over a tenth of the items.

      # It comes well before items expire. A few nodes that are cut off don't raise it.
      - alert: TidewaterChainStands
        expr: >-
          count by (job, what) (tidewater_chain_waits_for == 1 and on (job, instance) tidewater_chain_halted_seconds > 30)
          > count by (job, what) (tidewater_chain_waits_for) / 3
        labels: {severity: page}
        annotations:
          summary: The chain has stood for 30 s, and waits for {{ $labels.what }}.

      - alert: TidewaterNodeDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Prometheus can't reach the node.

      # A node that waits for a seat has no status yet.
      - alert: TidewaterNotReady
        expr: tidewater_ready == 0 or (up{job="tidewater"} == 1 unless on (job, instance) tidewater_ready)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The node neither accepts nor seals.

      - alert: TidewaterLoopStuck
        expr: tidewater_loop_busy_seconds > 10
        labels: {severity: page}
        annotations:
          summary: The node's process answers, but does no work.

      - alert: TidewaterDiskFailing
        expr: increase(tidewater_disk_errors_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: Writes to the node's disk fail.

      - alert: TidewaterDiskDamaged
        expr: tidewater_disk_damage > 0
        labels: {severity: page}
        annotations:
          summary: The node's disk has lost something that it had synced.

      - alert: TidewaterKeyInUseTwice
        expr: tidewater_twins{of="self"} > 0
        labels: {severity: page}
        annotations:
          summary: Another process is running with this node's key.

      - alert: TidewaterChainForked
        expr: tidewater_chain_forked > 0
        labels: {severity: page}
        annotations:
          summary: The node has seen two finalized batches that can't be in one chain.

      - alert: TidewaterTooFarBehind
        expr: tidewater_chain_too_far_behind > 0
        labels: {severity: page}
        annotations:
          summary: The node can't tell which chain is true, and needs a checkpoint.

      # Only a network with a chain has the second series, and it may be halted at height 0.
      - alert: TidewaterChainHalted
        expr: max by (job) (delta(tidewater_height[3m])) == 0 and count by (job) (tidewater_chain_forked)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node has seen a batch finalized for four minutes.

      - alert: TidewaterNothingFinal
        expr: max by (job) (delta(tidewater_chain_final_height[3m])) == 0 and max by (job) (delta(tidewater_height[3m])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Builders decide batches, but none has become final for four minutes.

      - alert: TidewaterBuilderNotVoting
        expr: tidewater_chain_not_voting > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The builder stays silent, and counts as down for the chain.

      - alert: TidewaterShedding
        expr: avg_over_time(tidewater_shedding[5m]) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The builder is short of time, and leaves work to the others.

      - alert: TidewaterUnreachable
        expr: tidewater_unreachable == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Peers can't dial the node, or none of its handshakes ends.

      - alert: TidewaterShortOfCPU
        expr: rate(tidewater_cpu_wait_seconds_total[2m]) > 0.5 * tidewater_cores
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The node's threads wait for cores that it was to have.

      - alert: TidewaterBatchesMissing
        expr: tidewater_chain_batches_missing > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The builder lacks finalized batches that no other has supplied.

      - alert: TidewaterClockWrong
        expr: tidewater_clock_ok == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The node's clock jumped, or its peers don't confirm it.

      - alert: TidewaterFewPeers
        expr: tidewater_peers{state="healthy"} < max_over_time(tidewater_peers{state="healthy"}[1d]) / 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The node has under half of the healthy peers that it had.

      - alert: TidewaterNoBuilder
        expr: tidewater_healthy_peers{use="builder"} == 0 and on (job, instance) tidewater_ready{role="relay"}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The relay has no healthy link to a builder, so its items depend on other relays.

      - alert: TidewaterDiskNearlyFull
        expr: tidewater_disk_free_bytes / tidewater_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Under a tenth of the node's disk is free.

      - alert: TidewaterDiskSlow
        expr: quantile_over_time(0.5, tidewater_disk_recent_sync_seconds[5m]) > 0.1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The node's syncs take over 100 ms.

      - alert: TidewaterLineFull
        expr: >-
          count by (job, instance) (avg_over_time(tidewater_link_slow[5m]) > 0.3) > 1
          >= count by (job, instance) (tidewater_link_slow) / 2
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Half of the node's links are slow, so its own line is.

      # This names the slow node even if it is not scraped.
      - alert: TidewaterSlowPeer
        expr: >-
          count by (job, peer) (avg_over_time(tidewater_link_slow[5m]) > 0.3) > 1
          >= count by (job, peer) (tidewater_link_slow) / 2
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Half of the links with {{ $labels.peer }} are slow, so that node is.

      - alert: TidewaterItemsExpire
        expr: increase(tidewater_items_ended_total{state="expired"}[5m]) > ignoring (state) 0.01 * increase(tidewater_items_ended_total{state="included"}[5m])
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Over 1% of the items that the relay accepts expire.

      - alert: TidewaterLogStalled
        expr: increase(tidewater_log_lines_dropped_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The node's log is not being read, so lines are dropped.

      - alert: TidewaterProverBehind
        expr: rate(tidewater_ticks_skipped_total[5m]) / rate(tidewater_ticks_total[5m]) > 0.02
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Folds take longer than a tick, so items travel slowly.

      - alert: TidewaterRefusing
        expr: >-
          sum without (outcome, code) (rate(tidewater_submissions_total{outcome="refused"}[5m]))
          / sum without (outcome, code) (rate(tidewater_submissions_total{outcome=~"accepted|refused"}[5m])) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The relay refuses over 1% of submissions.

      - alert: TidewaterSlowAcknowledgements
        expr: histogram_quantile(0.99, rate(tidewater_ack_seconds_bucket{ack="logged"}[5m])) > 0.5 or histogram_quantile(0.99, rate(tidewater_ack_seconds_bucket{ack="replicated"}[5m])) > 1.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Over 1% of acknowledgements take longer than a tick for logged, or three for replicated.

      # The bound for one mesh at 20,000 items a second. For that load in 16 shards with a fan-in of 4, it is 4e6.
      - alert: TidewaterTrafficHigh
        expr: rate(tidewater_peer_socket_bytes_total{direction="in"}[5m]) > 13e6 and on (job, instance) tidewater_ready{role="relay"}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The relay takes more from its peers than rated load and faults explain.

      - alert: TidewaterPeerGuilty
        expr: increase(tidewater_links_ended_total{cause="guilty"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: A peer provably broke the protocol.

      - alert: TidewaterUpstreamLies
        expr: increase(tidewater_upstream_failures_total{cause="false"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: A follower's upstream gave a false answer.

      - alert: TidewaterBanned
        expr: tidewater_banned_by_peers > 1
        labels: {severity: ticket}
        annotations:
          summary: Several peers say that this node broke the protocol.

      - alert: TidewaterPeerRunsTwice
        expr: tidewater_twins{of="peer"} > 0
        labels: {severity: ticket}
        annotations:
          summary: Two processes are running with a peer's key.

      - alert: TidewaterProverFailing
        expr: increase(tidewater_prover_errors_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The prover itself fails, whatever it is given.

      - alert: TidewaterClientsCutOff
        expr: rate(tidewater_api_evictions_total[5m]) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The API is at a limit, and cuts clients off to serve others.
