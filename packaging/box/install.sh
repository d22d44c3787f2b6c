#!/bin/sh
# Installs or upgrades the agent, with no network:  install.sh [agent-N.toml]
# With ROOT=DIR it fills a mounted image instead, and starts nothing.
set -eu
umask 022
here=$(dirname "$(readlink -f "$0")")
home=${ROOT:-}/opt/fairvolt state=${ROOT:-}/var/lib/fairvolt settings=${1:-}
fail() { echo "install.sh: $1" >&2; exit 2; }

[ -n "$settings" ] || [ -f "$state/agent.toml" ] || fail "name this box's agent-N.toml, from \`fairvolt prepare --agents\`"
"$here/bin/fairvolt" --version || fail "this archive does not run on this processor"
"$here/bin/fairvolt" agent --validate "${settings:-$state/agent.toml}" --data "$state/data"

# The running release stays whole until the new one is on the disk, so a power cut leaves one or the other.
mkdir -p "$home" "$state" "${ROOT:-}/etc/systemd/system" "${ROOT:-}/etc/sysusers.d"
release=$(mktemp -d "$home/release-XXXXXX")
cp -RP "$here/." "$release"
chmod -R a+rX "$release"
echo 'u fairvolt - "fairvolt agent"' >"${ROOT:-}/etc/sysusers.d/fairvolt.conf"
systemd-sysusers ${ROOT:+--root="$ROOT"}
owner=$(grep '^fairvolt:' "${ROOT:-}/etc/passwd" | cut -d: -f3,4)
cp "$here/fairvolt-agent.service" "${ROOT:-}/etc/systemd/system/"
[ -z "$settings" ] || install -m 600 "$settings" "$state/new.toml"
chown -R "$owner" "$state"
ln -sfn "$(basename "$release")" "$home/next"
sync

[ -n "${ROOT:-}" ] || { systemctl daemon-reload; systemctl stop fairvolt-agent; }
[ -z "$settings" ] || mv "$state/new.toml" "$state/agent.toml"
mv -T "$home/next" "$home/current"
systemctl ${ROOT:+--root="$ROOT"} enable fairvolt-agent
sync
[ -n "${ROOT:-}" ] || systemctl start fairvolt-agent
for earlier in "$home"/release-*; do
    [ "$earlier" = "$release" ] || rm -rf "$earlier"
done
