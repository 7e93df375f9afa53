#!/bin/sh
# A replica method for a Patroni cluster of two nodes, which never leaves the cluster without a copy. See docs/stores.md.
#
# Patroni's data_dir is a symbolic link to a folder beside it, named copy-*. When Patroni "removes" a former primary's
# data, it removes only that link. This script makes the new copy first, and only then removes the old one.
# --wal_dir names a folder on another disk for the copies' logs. --delete_first gives up the old copy once the leader
# has answered, for a disk that cannot hold two.
set -eu
logs= delete_first=
for option; do
    case $option in
    --datadir=*) link=${option#*=} ;;
    --connstring=*) leader=${option#*=} ;;
    --bin_dir=*) PATH=${option#*=}:$PATH ;;
    --patronictl=*) patronictl=${option#*=} ;;
    --peer=*) peer=${option#*=} ;;
    --wal_dir=*) logs=${option#*=} ;;
    --delete_first=*)
        # Patroni passes YAML's `no` and `false` as False. Only a plain yes may cost the old copy.
        case $(printf %s "${option#*=}" | tr '[:upper:]' '[:lower:]') in
        yes | true | on | 1) delete_first=yes ;;
        *) delete_first= ;;
        esac
        ;;
    esac
done
cd "$(dirname "$link")"

if [ -n "$leader" ]; then
    rm -rf draft
    if [ -n "$delete_first" ]; then
        pg_isready --dbname="$leader"
        rm -rf copy-* ${logs:+"$logs"}
    fi
    log=${logs:+$(mkdir -p "$logs" && mktemp -d "$logs/copy-XXXXXX")}
    pg_basebackup --pgdata=draft ${log:+"--waldir=$log"} --wal-method=stream --checkpoint=fast --dbname="$leader"
    copy=$(mktemp -d copy-XXXXXX)
    mv -T draft "$copy"
    ln -sfT "$copy" "$link"
    sync .
    find . -maxdepth 1 -name 'copy-*' ! -name "$copy" -exec rm -rf {} +
    if [ -n "$log" ]; then find "$logs" -mindepth 1 -maxdepth 1 ! -name "${log##*/}" -exec rm -rf {} +; fi
    exit
fi

# There is no leader to copy. The old copy is then better than none, and starts as a replica.
control=$(ls -t copy-*/global/pg_control 2>/dev/null | head -n 1)
if [ -n "$control" ]; then
    copy=${control%%/*}
    # It cannot start while it knows of a later timeline that it has diverged from.
    timeline=$(LC_ALL=C pg_controldata "$copy" | sed -n "s/.*\(checkpoint's TimeLineID\|loc's timeline\): *//p" | sort -n | tail -n 1)
    for history in "$copy"/pg_wal/*.history; do
        if [ -e "$history" ] && [ $((0x$(basename "$history" .history))) -gt "$timeline" ]; then rm "$history"; fi
    done
    ln -sfT "$copy" "$link"
    exit
fi

# This node has nothing, so the peer's copy is the last. Patroni would not promote it unless it had been synchronous.
eval "$patronictl"' failover --force --candidate "$peer"'
exit 1
