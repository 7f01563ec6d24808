#!/bin/bash
# A cell that is cut off refuses its keys until a person acts, so some critical alert must fire.
#
# A real Prometheus scrapes the fleet as docs/monitoring.md says, with the rules of the checkout. An alert that is
# pending counts, so that the script need not wait out any `for`.
#
# It exits with 1 if no critical alert is pending or firing, with 0 if one is, and with 2 if it could not set the scene.
. "$(dirname "$0")/lib.sh"

cp "$(dirname "$0")/../../../../../deploy/prometheus/alerts.yml" "$work" || no_scene "there are no rules"
port=9090
query() { curl -sf "127.0.0.1:$port/api/v1/query" --data-urlencode "query=$1" | jq -r ".data.result[] | $2"; }

up --batch 0 --node-flag=--memory=256MiB --nodes 3
for i in $(seq 100); do
  [ "$(cellstone locate "key-$i" --json | jq -r .home)" = east-1 ] && key=key-$i && break
done
must put "$key" 1
cellstone token create prometheus --role look --json | jq -r .token >"$work/token"
cellstone status --json >"$work/status"
cat >"$work/prometheus.yml" <<END
global: {scrape_interval: 10s, evaluation_interval: 5s}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: cellstone-nodes
    metrics_path: /metrics/node
    authorization: {credentials_file: token}
    static_configs: [{targets: $(jq -c '[.nodes[].addr, .directory.nodes[].addr]' "$work/status")}]
  - job_name: cellstone-fleet
    metrics_path: /metrics/fleet
    authorization: {credentials_file: token}
    static_configs: [{targets: $(jq -c '[.nodes[] | select(.name | endswith("-n1")).addr]' "$work/status")}]
END
prometheus --config.file "$work/prometheus.yml" --web.listen-address "127.0.0.1:$port" --storage.tsdb.path "$work/tsdb" >"$work/log" 2>&1 &
disown
sleep 20
[ "$(query 'sum(up{job="cellstone-fleet"})' '.value[1]')" = 3 ] || no_scene "Prometheus does not scrape the fleet"

must dev cut east-1
sleep 12
tried=0 failed=0 end=$((SECONDS + 60))
while [ $SECONDS -lt $end ]; do
  tried=$((tried + 1))
  cellstone get "$key" --timeout 1s >/dev/null 2>&1 || failed=$((failed + 1))
done
[ $failed = $tried ] || no_scene "east-1 still serves"
echo "east-1 has been cut off for over a minute, and $failed of $tried reads of its key failed"
echo "status: $(cellstone status --json | jq -r .verdict)"
critical=$(query 'ALERTS{severity="critical"}' .metric.alertname | sort -u | xargs)
echo "critical alerts, pending or firing: ${critical:-none}"
[ -n "$critical" ]
