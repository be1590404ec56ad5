#!/bin/bash
# Stage 3 on one core: two residents and three newcomers, while users join through a resident.
#     tools/stage3.sh ROOMSTATE DIR
# DIR has what `roomstate-lab generate --out DIR` writes, and that room imported into DIR/data.
R=$(realpath "$1") G=$(realpath "$2") H=127.0.0.1
ROOM=_roomstate/v1/rooms/$(jq -r .room_id "$G/manifest.json")
cd "$(mktemp -d)" || exit; trap 'kill ${P[@]}; wait; rm -r "$PWD"' EXIT
for i in 1 2 3 4 5; do
    role="--witness $H:13102"
    ((i < 3)) && cp -r "$G/data" $i && role="--replica $H:1310$((3 - i))"
    taskset -c 1 "$R" serve --trial --name $H:1310$i --listen $H:1310$i --api-listen $H:1320$i \
        --data $i --keys "$G/keys.json" --notary $H:13101 $role 2> log$i & P[i]=$!
done
curl -sf --retry 99 --retry-all-errors --retry-delay 1 "$H:1320[1-5]/ready" > ready
SECONDS=0
for i in 3 4 5; do
    curl -sN $H:1320$i/$ROOM/join -d "{\"via\": [\"$H:13101\"]}" > join$i & J[i]=$!
done
while kill -0 ${J[@]} 2> gone; do
    curl -sfo ack -w '%{time_total}\n' $H:13201/$ROOM/membership \
        -d "{\"user_id\": \"@u$((n++)):$H:13101\", \"membership\": \"join\"}" >> acks
    sleep 0.1
done
tail -qn1 join? | jq -c '[.stage, .error]'
for p in ${P[@]}; do echo $(awk '{print ($14 + $15) / 100, "s"}' /proc/$p/stat) $(grep HWM /proc/$p/status); done
sort -n acks | awk '{t[NR] = 1000 * $1} END {print "acknowledged, ms:", t[int(NR * .5)], t[int(NR * .9)], t[int(NR * .99)]}'
echo "residents after $SECONDS s"
