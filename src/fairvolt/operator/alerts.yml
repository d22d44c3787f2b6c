# Alert rules for the metrics of fairvolt's processes, scraped as the job `fairvolt`.
groups:
  - name: fairvolt
    rules:
      - alert: FairvoltLongSpell
        expr: max by (zone) (max_over_time(fairvolt_zone_recent_spell_seconds[1m]) or max_over_time(fairvolt_zone_spell_seconds[1m])) > 10
        labels: { severity: critical }
        annotations:
          summary: 'A device of zone {{ $labels.zone }} has been out of band for {{ $value | humanizeDuration }}.'
      - alert: FairvoltOftenOutOfBand
        expr: sum by (zone) (rate(fairvolt_zone_out_of_band_seconds_total[15m])) / sum by (zone) (fairvolt_zone_devices) > 0.02
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'The devices of zone {{ $labels.zone }} are out of band for {{ $value | humanizePercentage }} of the time.'
      - alert: FairvoltProcessDown
        expr: up{job="fairvolt"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} does not answer.'
      - alert: FairvoltDevicesUnmeasured
        expr: sum by (zone) (fairvolt_zone_devices - fairvolt_zone_measured - fairvolt_zone_dark) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: '{{ $value }} controllers of zone {{ $labels.zone }} have no reading or no record. `fairvolt status --all` says why.'
      - alert: FairvoltLongDark
        expr: sum by (zone) (fairvolt_zone_dark) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: '{{ $value }} devices of zone {{ $labels.zone }} have shown no power for 30 minutes. If the outage is over, they have failed.'
      - alert: FairvoltSilentPeer
        expr: fairvolt_missing_peers > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} does not hear {{ $value }} of its peers. Its log names them.'
      - alert: FairvoltDeafBox
        expr: fairvolt_zone_deaf > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} hears none of its neighbors, so it takes no change. `fairvolt status` says why.'
      - alert: FairvoltCurtailing
        expr: sum by (zone) (fairvolt_zone_curtailed_kw) / sum by (zone) (fairvolt_zone_sun_kw) > 0.05
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: 'Zone {{ $labels.zone }} curtails {{ $value | humanizePercentage }} of its available PV power.'
      - alert: FairvoltChannelCrowded
        expr: sum by (zone) (rate(fairvolt_zone_airtime_seconds_total[5m])) / sum by (zone) (fairvolt_zone_devices) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'The radios of zone {{ $labels.zone }} ask for {{ $value | humanizePercentage }} of their channel.'
      - alert: FairvoltDiskFailing
        expr: increase(fairvolt_disk_failed_writes_total[10m]) > 0 or fairvolt_zone_failing_disks > 0
        labels: { severity: critical }
        annotations:
          summary: '{{ if $labels.zone }}A box of zone {{ $labels.zone }}{{ else }}{{ $labels.instance }}{{ end }} cannot write to its disk, so changes wait or ticks go unrecorded.'
