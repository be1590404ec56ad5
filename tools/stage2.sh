#!/bin/bash
# Stage 2 from eight residents, in three waves of three newcomers that share one core with five
# that pass only stage 1. Between waves 1,500 users join, which changes three ranges in four.
#     tools/stage2.sh ROOMSTATE DIR [CORE]
# DIR has what `roomstate-lab generate --out DIR` writes, and that room imported into DIR/data.
R=$(realpath "$1") G=$(realpath "$2") CORE=${3:-1} H=127.0.0.1
ROOM=_roomstate/v1/rooms/$(jq -r .room_id "$G/manifest.json")
cd "$(mktemp -d)" || exit; trap 'kill ${P[@]}; wait; rm -r "$PWD"' EXIT
serve() {
    "$R" serve --trial --name $H:1$CORE$1 --listen $H:1$CORE$1 --api-listen $H:2$CORE$1 \
        --data "$@" --keys "$G/keys.json" --notary $H:1${CORE}11 2> "log$1" & P[$1]=$!
}
seconds() { for i; do cat /proc/${P[i]}/stat; done | awk '{s += $14 + $15} END {print s / 100}'; }
post() { curl -sfN "$H:2$CORE$1/$ROOM/$2" -d "$3" "${@:4}"; }
CORE=$(printf %02d "$CORE")
for i in {11..18}; do
    cp -r "$G/data" $i && serve $i $(printf -- "--replica $H:1$CORE%s\n" {11..18} | grep -v "$i$")
done
curl -sf --retry 99 --retry-all-errors --retry-delay 1 "$H:2$CORE[11-18]/ready" > ready
for wave in 2 3 4; do
    for i in ${wave}{1..8}; do serve $i --witness $H:1${CORE}12; done
    curl -sf --retry 99 --retry-all-errors --retry-delay 1 "$H:2$CORE$wave[1-8]/ready" > ready
    for i in ${wave}{1..8}; do taskset -apc $((10#$CORE)) ${P[i]} > pinned; done
    before=$(seconds {11..18})
    for i in ${wave}{1..3}; do
        post $i join "{\"via\": [\"$H:1${CORE}11\"], \"until\": \"whole_state\"}" > join$i & J[i]=$!
    done
    echo stage 1 meanwhile, ms: $(for i in ${wave}{4..8}; do
        sleep 0.5; post $i join "{\"via\": [\"$H:1${CORE}11\"], \"until\": \"verified\"}" | jq .elapsed_ms
    done)
    wait ${J[@]}; J=()
    echo $(tail -qn1 join$wave? | jq -r '.error // "\(.stage) \(.elapsed_ms) ms,"') \
        newcomers $(seconds ${wave}{1..3}) s, residents $(jq -n "$(seconds {11..18}) - $before | . * 100 | round / 100") s
    ((wave < 4)) && for n in {1..1500}; do
        post 11 membership "{\"user_id\": \"@u$wave$n:$H:1${CORE}11\", \"membership\": \"join\"}" -o ack
    done
done
