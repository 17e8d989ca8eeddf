# Prometheus alert rules. Scrape every controller and server, and list this file under rule_files.
groups:
  - name: tailblame
    rules:
      - alert: TailblamePagesFail
        expr: max(tailblame_fleet_verdict{verdict="failing"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Over 1% of pages fail. `tailblame status` names the cause.
      - alert: TailblameKindFails
        expr: >-
          max by (kind) (tailblame_fleet_kind_verdict{verdict="failing"}) == 1
          and max by (kind) (tailblame_fleet_kind_minor) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of {{ $labels.kind }} pages fail. Read `tailblame status`."
      - alert: TailblameBackendFails
        expr: >-
          max by (cache) (tailblame_fleet_failure_ratio) >= 0.01
          or max by (cache) (tailblame_fleet_failed_page_ratio) >= 0.01
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cache }} has a failure rate of {{ $value | humanizePercentage }}. Mend that backend."
      - alert: TailblameNoServerHeard
        expr: max(tailblame_fleet_servers_heard) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller hears a server, so the p99 is unknown.
      - alert: TailblameFeedNotBelieved
        expr: max by (cache) (tailblame_fleet_condition_servers{condition="feed_not_believed"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "The feed of {{ $labels.cache }} omits changes, so the backend takes its lookups. Mend the feed."
      - alert: TailblameOverGoal
        expr: max(avg_over_time(tailblame_fleet_verdict{verdict="over_goal"}[2m])) > 0.5
        labels: {severity: warning}
        annotations:
          summary: The p99 is over the goal. If more space would not help the backend with the blame, mend it.
      - alert: TailblameKindOverGoal
        expr: >-
          max by (kind) (avg_over_time(tailblame_fleet_kind_verdict{verdict="over_goal"}[2m])) > 0.5
          and max by (kind) (tailblame_fleet_kind_minor) == 0
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.kind }} pages is over their goal."
      - alert: TailblameServerUnheard
        expr: max by (server) (tailblame_fleet_unheard)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is unheard, and the verdict leaves it out."
      - alert: TailblamePeersUnreached
        expr: max(tailblame_fleet_condition_servers{condition="peers_unreached"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Some servers cannot reach each other, so they share neither values nor drops. Check the firewall and --advertise.
      - alert: TailblameNoRelay
        expr: max(tailblame_fleet_condition_servers{condition="no_relay"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Servers are standing in for the relays. Check the relays.
      - alert: TailblameNoLeader
        expr: (sum(tailblame_fleet_leading) or vector(0)) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Shares are frozen, and pages are still served. Start a controller, or end observe_only.
      - alert: TailblameFeedSilent
        expr: max by (cache) (tailblame_feed_age_seconds) > 2
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The feed of {{ $labels.cache }} is silent, so the backend takes its lookups. Check the feed and the relays."
      - alert: TailblameFileNotInForce
        expr: tailblame_file_in_force == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the fleet file as it now is, and its next start may fail. Read its log."
      - alert: TailblameShedsPages
        expr: rate(tailblame_shed_pages_total[1m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of processor time, or its link is full, which its log would say. Give it more cores, --threads or network, or fewer pages."
      - alert: TailblameDiskFails
        expr: max(tailblame_fleet_condition_servers{condition="disk_failing"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A server's disk is slow, damaged or full, so the backends take its misses. Find it by tailblame_condition, and read its log.
      - alert: TailblameSharedConnection
        expr: rate(tailblame_pipeline_wait_seconds_total[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Pages wait behind each other on one connection to {{ $labels.instance }}. Give the app a pool."
