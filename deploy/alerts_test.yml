# Run with: promtool test rules alerts_test.yml
# Each node has ten minutes that must raise no alert, and then its trouble begins.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tidewater"}', values: 1x10 0x20}
    alert_rule_test:
      - {alertname: TidewaterNodeDown, eval_time: 9m}
      - alertname: TidewaterNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater}
            exp_annotations:
              summary: Prometheus can't reach the node.

  - interval: 1m
    input_series:
      - {series: 'tidewater_ready{role="relay",job="tidewater"}', values: 1x5 0 1x3 0x20}
    alert_rule_test:
      - {alertname: TidewaterNotReady, eval_time: 9m}
      - alertname: TidewaterNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater, role: relay}
            exp_annotations:
              summary: The node neither accepts nor seals.

  - interval: 1m
    input_series:
      - {series: 'tidewater_disk_errors_total{job="tidewater"}', values: 0x15 3x15}
    alert_rule_test:
      - {alertname: TidewaterDiskFailing, eval_time: 9m}
      - alertname: TidewaterDiskFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater}
            exp_annotations:
              summary: Writes to the node's disk fail.

  - interval: 1m
    input_series:
      - {series: 'tidewater_disk_damage{job="tidewater"}', values: 0x10 1x20}
    alert_rule_test:
      - {alertname: TidewaterDiskDamaged, eval_time: 9m}
      - alertname: TidewaterDiskDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater}
            exp_annotations:
              summary: The node's disk has lost something that it had synced.

  - interval: 1m
    input_series:
      - {series: 'tidewater_twins{job="tidewater", of="self"}', values: 0x10 1x20}
    alert_rule_test:
      - {alertname: TidewaterKeyInUseTwice, eval_time: 9m}
      - alertname: TidewaterKeyInUseTwice
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater, of: self}
            exp_annotations:
              summary: Another process is running with this node's key.

  - interval: 1m
    input_series:
      - {series: 'tidewater_banned_by_peers{job="tidewater"}', values: 1x10 2x20}
    alert_rule_test:
      - {alertname: TidewaterBanned, eval_time: 9m}
      - alertname: TidewaterBanned
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: Several peers say that this node broke the protocol.

  - interval: 1m
    input_series:
      - {series: 'tidewater_twins{job="tidewater", of="peer"}', values: 0x10 1x20}
    alert_rule_test:
      - {alertname: TidewaterPeerRunsTwice, eval_time: 9m}
      - alertname: TidewaterPeerRunsTwice
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, of: peer}
            exp_annotations:
              summary: Two processes are running with a peer's key.

  - interval: 1m
    input_series:
      - {series: 'tidewater_prover_errors_total{job="tidewater"}', values: 0x10 1x20}
    alert_rule_test:
      - {alertname: TidewaterProverFailing, eval_time: 9m}
      - alertname: TidewaterProverFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: The prover itself fails, whatever it is given.

  - interval: 1m
    input_series:
      - {series: 'tidewater_chain_forked{job="tidewater"}', values: 0x10 1x20}
    alert_rule_test:
      - {alertname: TidewaterChainForked, eval_time: 9m}
      - alertname: TidewaterChainForked
        eval_time: 29m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater}
            exp_annotations:
              summary: The node has seen two finalized batches that can't be in one chain.

  - interval: 1m
    input_series:
      - {series: 'tidewater_chain_too_far_behind{job="tidewater"}', values: 0x10 1x20}
    alert_rule_test:
      - {alertname: TidewaterTooFarBehind, eval_time: 9m}
      - alertname: TidewaterTooFarBehind
        eval_time: 29m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater}
            exp_annotations:
              summary: The node can't tell which chain is true, and needs a checkpoint.

  - interval: 1m
    input_series:
      - {series: 'tidewater_chain_not_voting{job="tidewater"}', values: 0x8 1 0 1x20}
    alert_rule_test:
      - {alertname: TidewaterBuilderNotVoting, eval_time: 9m}
      - alertname: TidewaterBuilderNotVoting
        eval_time: 29m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: The builder stays silent, and counts as down for the chain.

  - interval: 1m
    input_series:
      - {series: 'tidewater_chain_batches_missing{job="tidewater"}', values: 0x10 3x20}
    alert_rule_test:
      - {alertname: TidewaterBatchesMissing, eval_time: 9m}
      - alertname: TidewaterBatchesMissing
        eval_time: 29m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: The builder lacks finalized batches that no other has supplied.

  - interval: 1m
    input_series:
      - {series: 'tidewater_height{job="tidewater"}', values: 0x30}
      - {series: 'tidewater_chain_forked{job="tidewater"}', values: 0x30}
    alert_rule_test:
      - alertname: TidewaterChainHalted
        eval_time: 29m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater}
            exp_annotations:
              summary: No node has seen a batch finalized for four minutes.

  - interval: 1m
    input_series:
      - {series: 'tidewater_height{job="tidewater"}', values: 0x30} # with no chain
    alert_rule_test:
      - {alertname: TidewaterChainHalted, eval_time: 20m}

  - interval: 1m
    input_series:
      - {series: 'tidewater_height{job="tidewater"}', values: 1+30x10 301x20}
      - {series: 'tidewater_chain_forked{job="tidewater"}', values: 0x30}
    alert_rule_test:
      - {alertname: TidewaterChainHalted, eval_time: 9m}
      - alertname: TidewaterChainHalted
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater}
            exp_annotations:
              summary: No node has seen a batch finalized for four minutes.

  - interval: 1m
    input_series:
      - {series: 'tidewater_clock_ok{job="tidewater"}', values: 1x10 0x20}
    alert_rule_test:
      - {alertname: TidewaterClockWrong, eval_time: 9m}
      - alertname: TidewaterClockWrong
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: The node's clock jumped, or its peers don't confirm it.

  - interval: 1m
    input_series:
      - {series: 'tidewater_peers{state="healthy",job="tidewater"}', values: 10 6x9 3x20}
    alert_rule_test:
      - {alertname: TidewaterFewPeers, eval_time: 9m}
      - alertname: TidewaterFewPeers
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, state: healthy}
            exp_annotations:
              summary: The node has under half of the healthy peers that it had.

  - interval: 1m
    input_series:
      - {series: 'tidewater_ticks_total{job="tidewater"}', values: 0+120x30}
      - {series: 'tidewater_ticks_skipped_total{job="tidewater"}', values: 0+1x10 20+10x19}
    alert_rule_test:
      - {alertname: TidewaterProverBehind, eval_time: 9m}
      - alertname: TidewaterProverBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: Folds take longer than a tick, so items travel slowly.

  - interval: 1m
    input_series:
      - {series: 'tidewater_submissions_total{outcome="accepted",job="tidewater"}', values: 0+1000x30}
      - {series: 'tidewater_submissions_total{outcome="invalid",code="bad_proof",job="tidewater"}', values: 0+500x30}
      - {series: 'tidewater_submissions_total{outcome="refused",code="over_rating",job="tidewater"}', values: 0+1x10 110+100x19}
    alert_rule_test:
      - {alertname: TidewaterRefusing, eval_time: 9m}
      - alertname: TidewaterRefusing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: The relay refuses over 1% of submissions.

  - interval: 1m
    input_series:
      - {series: 'tidewater_ack_seconds_bucket{ack="replicated",le="1.5",job="tidewater"}', values: 0+100x10 1090+90x19}
      - {series: 'tidewater_ack_seconds_bucket{ack="replicated",le="2.0",job="tidewater"}', values: 0+100x30}
      - {series: 'tidewater_ack_seconds_bucket{ack="replicated",le="+Inf",job="tidewater"}', values: 0+100x30}
    alert_rule_test:
      - {alertname: TidewaterSlowAcknowledgements, eval_time: 9m}
      - alertname: TidewaterSlowAcknowledgements
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, ack: replicated}
            exp_annotations:
              summary: Over 1% of acknowledgements take longer than a tick for logged, or three for replicated.

  - interval: 1m
    input_series:
      - {series: 'tidewater_peer_socket_bytes_total{direction="in",job="tidewater"}', values: 0+5e8x10 6e9+1e9x19}
      - {series: 'tidewater_ready{role="relay",job="tidewater"}', values: 1x30}
    alert_rule_test:
      - {alertname: TidewaterTrafficHigh, eval_time: 9m}
      - alertname: TidewaterTrafficHigh
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, direction: in}
            exp_annotations:
              summary: The relay takes more from its peers than rated load and faults explain.

  - interval: 1m
    input_series:
      - {series: 'tidewater_links_ended_total{cause="guilty",job="tidewater"}', values: 0x10 1x20}
      - {series: 'tidewater_links_ended_total{cause="lost",job="tidewater"}', values: 0+1x30}
    alert_rule_test:
      - {alertname: TidewaterPeerGuilty, eval_time: 9m}
      - alertname: TidewaterPeerGuilty
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, cause: guilty}
            exp_annotations:
              summary: A peer provably broke the protocol.

  - interval: 1m
    input_series:
      - {series: 'tidewater_upstream_failures_total{cause="false",job="tidewater"}', values: 0x10 1x20}
      - {series: 'tidewater_upstream_failures_total{cause="refused",job="tidewater"}', values: 0+1x30}
    alert_rule_test:
      - {alertname: TidewaterUpstreamLies, eval_time: 9m}
      - alertname: TidewaterUpstreamLies
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, cause: "false"}
            exp_annotations:
              summary: A follower's upstream gave a false answer.

  - interval: 1m
    input_series:
      - {series: 'tidewater_api_evictions_total{held="upload",job="tidewater"}', values: 0x10 600+600x19}
    alert_rule_test:
      - {alertname: TidewaterClientsCutOff, eval_time: 9m}
      - alertname: TidewaterClientsCutOff
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, held: upload}
            exp_annotations:
              summary: The API is at a limit, and cuts clients off to serve others.

  - interval: 1m
    input_series:
      - {series: 'tidewater_healthy_peers{use="builder",job="tidewater",instance="r"}', values: 1x5 0 1x3 0x20}
      - {series: 'tidewater_ready{role="relay",job="tidewater",instance="r"}', values: 1x30}
      - {series: 'tidewater_healthy_peers{use="builder",job="tidewater",instance="b"}', values: 0x30}
      - {series: 'tidewater_ready{role="builder",job="tidewater",instance="b"}', values: 1x30}
    alert_rule_test:
      - {alertname: TidewaterNoBuilder, eval_time: 9m}
      - alertname: TidewaterNoBuilder
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, instance: r, use: builder}
            exp_annotations:
              summary: The relay has no healthy link to a builder, so its items depend on other relays.

  - interval: 1m
    input_series:
      - {series: 'tidewater_loop_busy_seconds{job="tidewater"}', values: 0.1x10 30+60x19}
      - {series: 'tidewater_disk_free_bytes{job="tidewater"}', values: 20x10 5x20}
      - {series: 'tidewater_disk_size_bytes{job="tidewater"}', values: 100x30}
      - {series: 'tidewater_disk_recent_sync_seconds{job="tidewater"}', values: 0.01x4 3 0.01x4 0.3x20}
      - {series: 'tidewater_log_lines_dropped_total{job="tidewater"}', values: 0x10 1+1x19}
      - {series: 'tidewater_items_ended_total{state="included",job="tidewater"}', values: 0+1000x30}
      - {series: 'tidewater_items_ended_total{state="expired",job="tidewater"}', values: 0+1x10 60+50x19}
    alert_rule_test:
      - {alertname: TidewaterLoopStuck, eval_time: 9m}
      - alertname: TidewaterLoopStuck
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater}
            exp_annotations:
              summary: The node's process answers, but does no work.
      - {alertname: TidewaterDiskNearlyFull, eval_time: 9m}
      - alertname: TidewaterDiskNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: Under a tenth of the node's disk is free.
      - {alertname: TidewaterDiskSlow, eval_time: 9m}
      - alertname: TidewaterDiskSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: The node's syncs take over 100 ms.
      - {alertname: TidewaterLogStalled, eval_time: 9m}
      - alertname: TidewaterLogStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: The node's log is not being read, so lines are dropped.
      - {alertname: TidewaterItemsExpire, eval_time: 9m}
      - alertname: TidewaterItemsExpire
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: Over 1% of the items that the relay accepts expire.

  # One relay of three gets a slow line. Each of the others then has a slow link too, and no alert.
  - interval: 1m
    input_series:
      - {series: 'tidewater_link_slow{instance="host0",peer="relay 1",job="tidewater"}', values: 0x30}
      - {series: 'tidewater_link_slow{instance="host0",peer="relay 2",job="tidewater"}', values: 0x10 1x20}
      - {series: 'tidewater_link_slow{instance="host1",peer="relay 0",job="tidewater"}', values: 0x30}
      - {series: 'tidewater_link_slow{instance="host1",peer="relay 2",job="tidewater"}', values: 0x10 1x20}
      - {series: 'tidewater_link_slow{instance="host2",peer="relay 0",job="tidewater"}', values: 0x10 1x20}
      - {series: 'tidewater_link_slow{instance="host2",peer="relay 1",job="tidewater"}', values: 0x10 1x20}
    alert_rule_test:
      - {alertname: TidewaterLineFull, eval_time: 9m}
      - alertname: TidewaterLineFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, instance: host2}
            exp_annotations:
              summary: Half of the node's links are slow, so its own line is.
      - {alertname: TidewaterSlowPeer, eval_time: 9m}
      - alertname: TidewaterSlowPeer
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater, peer: relay 2}
            exp_annotations:
              summary: Half of the links with relay 2 are slow, so that node is.

  - interval: 1m
    input_series:
      - {series: 'up{job="tidewater", instance="a"}', values: 1x30}
      - {series: 'tidewater_ready{job="tidewater", instance="a", role="relay"}', values: 1x10 stale}
    alert_rule_test:
      - {alertname: TidewaterNotReady, eval_time: 9m}
      - alertname: TidewaterNotReady
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater, instance: a}
            exp_annotations:
              summary: The node neither accepts nor seals.

  - interval: 1m
    input_series:
      - {series: 'tidewater_height{job="tidewater"}', values: 1+30x30}
      - {series: 'tidewater_chain_final_height{job="tidewater"}', values: 0+30x10 300x20}
    alert_rule_test:
      - {alertname: TidewaterNothingFinal, eval_time: 9m}
      - alertname: TidewaterNothingFinal
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater}
            exp_annotations:
              summary: Builders decide batches, but none has become final for four minutes.

  - interval: 1m
    input_series:
      - {series: 'tidewater_wait_seconds_bucket{job="tidewater",shard="1",le="1"}', values: 0+100x10 1090+90x19}
      - {series: 'tidewater_wait_seconds_bucket{job="tidewater",shard="1",le="30"}', values: 0+100x30}
      - {series: 'tidewater_wait_seconds_bucket{job="tidewater",shard="1",le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - {alertname: TidewaterLongWait, eval_time: 9m}
      - alertname: TidewaterLongWait
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater, shard: "1"}
            exp_annotations:
              summary: Over 1% of the items of shard 1 wait over six ticks for a builder.

  - interval: 1m
    input_series:
      - {series: 'tidewater_final_seconds_bucket{job="tidewater",instance="a",le="5"}', values: 0+100x10 1090+90x19}
      - {series: 'tidewater_final_seconds_bucket{job="tidewater",instance="a",le="30"}', values: 0+100x30}
      - {series: 'tidewater_final_seconds_bucket{job="tidewater",instance="a",le="+Inf"}', values: 0+100x30}
      - {series: 'tidewater_seat_info{job="tidewater",instance="a",shard="1"}', values: 1x30}
    alert_rule_test:
      - {alertname: TidewaterSlowFinal, eval_time: 9m}
      - alertname: TidewaterSlowFinal
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater, shard: "1"}
            exp_annotations:
              summary: Over 1% of the items of shard 1 take over 15 s to become final.

  - interval: 1m
    input_series:
      - {series: 'tidewater_submissions_total{job="tidewater",instance="a",outcome="accepted"}', values: 0+100x30}
      - {series: 'tidewater_submissions_total{job="tidewater",instance="a",outcome="refused",code="over_quota"}', values: 0+100x30}
      - {series: 'tidewater_submissions_total{job="tidewater",instance="a",outcome="refused",code="relay_busy"}', values: 0+1x10 60+50x19}
      - {series: 'tidewater_seat_info{job="tidewater",instance="a",shard="1"}', values: 1x30}
    alert_rule_test:
      - {alertname: TidewaterShardRefusing, eval_time: 9m}
      - alertname: TidewaterShardRefusing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater, shard: "1"}
            exp_annotations:
              summary: The relays of shard 1 refuse, or can't confirm, over a tenth of the items.

  - interval: 1m
    input_series:
      - {series: 'tidewater_chain_waits_for{job="tidewater",instance="a",what="builders"}', values: 1x30}
      - {series: 'tidewater_chain_halted_seconds{job="tidewater",instance="a"}', values: 60x30}
      - {series: 'tidewater_chain_waits_for{job="tidewater",instance="b",what="builders"}', values: 0x10 1x19}
      - {series: 'tidewater_chain_halted_seconds{job="tidewater",instance="b"}', values: 0x10 60x19}
      - {series: 'tidewater_chain_waits_for{job="tidewater",instance="c",what="builders"}', values: 0x10 1x19}
      - {series: 'tidewater_chain_halted_seconds{job="tidewater",instance="c"}', values: 0x10 60x19}
      - {series: 'tidewater_chain_waits_for{job="tidewater",instance="d",what="builders"}', values: 0x30}
      - {series: 'tidewater_chain_halted_seconds{job="tidewater",instance="d"}', values: 0x30}
    alert_rule_test:
      - {alertname: TidewaterChainStands, eval_time: 9m}
      - alertname: TidewaterChainStands
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tidewater, what: builders}
            exp_annotations:
              summary: The chain has stood for 30 s, and waits for builders.

  - interval: 1m
    input_series:
      - {series: 'tidewater_shedding{job="tidewater"}', values: 0x3 1 0x5 1x20}
    alert_rule_test:
      - {alertname: TidewaterShedding, eval_time: 9m}
      - alertname: TidewaterShedding
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: The builder is short of time, and leaves work to the others.

  - interval: 1m
    input_series:
      - {series: 'tidewater_unreachable{job="tidewater"}', values: 0x3 1 0x5 1x20}
    alert_rule_test:
      - {alertname: TidewaterUnreachable, eval_time: 9m}
      - alertname: TidewaterUnreachable
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: Peers can't dial the node, or none of its handshakes ends.

  - interval: 1m
    input_series:
      - {series: 'tidewater_cpu_wait_seconds_total{job="tidewater"}', values: 0+10x10 200+100x19}
      - {series: 'tidewater_cores{job="tidewater"}', values: 2x30}
    alert_rule_test:
      - {alertname: TidewaterShortOfCPU, eval_time: 9m}
      - alertname: TidewaterShortOfCPU
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tidewater}
            exp_annotations:
              summary: The node's threads wait for cores that it was to have.
