# Prometheus rules, for a scrape job called "roomstate". docs/operators/operating.md says what to do about each.
groups:
  - name: roomstate
    rules:
      - alert: RoomstateDown
        expr: up{job="roomstate"} == 0
        for: 2m
        labels: { severity: page }
      - alert: RoomstateNotReady
        expr: roomstate_ready == 0
        for: 15m
        labels: { severity: page }
      - alert: RoomstateCannotPlaceCopies
        expr: increase(roomstate_copy_failures_total[5m]) > 0
        for: 10m
        labels: { severity: page }
      - alert: RoomstateFoundDamage
        expr: roomstate_known_losses > 0
        labels: { severity: page }
      - alert: RoomstateHasFraudProof
        expr: roomstate_convicted_servers > 0
        labels: { severity: ticket }
      - alert: RoomstateStateWasReset
        expr: increase(roomstate_state_resets_total[1h]) > 0
        labels: { severity: ticket }
      - alert: RoomstateEventsWait
        expr: roomstate_waiting_events + roomstate_parked_events > 0
        for: 1h
        labels: { severity: ticket }
      - alert: RoomstateEventsDoNotArrive
        expr: roomstate_queues_behind_gaps > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: A Matrix server drops your users' or members' events. `roomstate status` says whether to name a server in `assume.from`, or to let a user join.
      - alert: RoomstateNoNotaryInReach
        expr: roomstate_rooms_without_notary_in_reach > 0
        for: 15m
        labels: { severity: ticket }
      - alert: RoomstateWitnessesFail
        expr: >-
          sum without (outcome) (rate(roomstate_witness_questions_total{outcome!="answered"}[15m]))
          > sum without (outcome) (rate(roomstate_witness_questions_total[15m])) / 2
        for: 15m
        labels: { severity: ticket }
      - alert: RoomstateRoomsAreBusy
        expr: histogram_quantile(0.99, rate(roomstate_queue_seconds_bucket[5m])) > 1
        for: 15m
        labels: { severity: ticket }
      - alert: RoomstateDiskIsFilling
        expr: >-
          roomstate_disk_free_bytes < roomstate_disk_size_bytes / 10
          or predict_linear(roomstate_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: { severity: page }
      - alert: RoomstateDiskIsSlow
        expr: histogram_quantile(0.99, rate(roomstate_commit_seconds_bucket[5m])) > 0.5
        for: 15m
        labels: { severity: ticket }
