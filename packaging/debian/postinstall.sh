#!/bin/sh
set -e
[ "$1" = configure ] || exit 0

for role in relay keeper tally; do
	user="kalcount-$role"
	getent passwd "$user" >/dev/null ||
		useradd --system --user-group --home-dir "/var/lib/$user" --no-create-home --shell /usr/sbin/nologin "$user"
	[ -d "/var/lib/$user" ] || install -d -o "$user" -g "$user" -m 0750 "/var/lib/$user"
done

# A clean restart loses no round, unless the changelog says that the protocol has changed.
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
	systemctl try-restart 'kalcount-relay@*' 'kalcount-keeper@*' 'kalcount-tally@*'
fi
