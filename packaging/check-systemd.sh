#!/usr/bin/env bash
# Runs a network from the Debian package's units in an emulated amd64 guest without a network interface.
# Usage, as root: packaging/check-systemd.sh WORK_DIRECTORY MIRROR_URL SUITE PACKAGE [PREVIOUS_PACKAGE]
# PREVIOUS_PACKAGE must speak the same protocol, because the check upgrades it during a round.
# Needs debootstrap, e2fsprogs and qemu-system-x86. WORK_DIRECTORY keeps the guest's base system and console.log.
set -Eeuo pipefail

boot_guest() {
	(($# >= 4)) || { sed -n '3s/^# //p' "$0" >&2 && exit 2; }
	local work_directory=$1 mirror_url=$2 suite=$3 package=$4 previous_package=${5:-$4}
	local root=$work_directory/$suite

	if [[ ! -d $root ]]; then
		debootstrap --arch=amd64 --variant=minbase --include=ca-certificates,curl,dbus,jq,linux-image-cloud-amd64,procps,sudo,systemd-sysv,udev \
			"$suite" "$root.partial" "$mirror_url"
		mv "$root.partial" "$root"
	fi
	echo localhost >"$root/etc/hostname"
	echo "127.0.0.1 localhost" >"$root/etc/hosts"
	install -D "$0" "$root/check/run"
	install -m 0644 "$package" "$root/check/current.deb"
	install -m 0644 "$previous_package" "$root/check/previous.deb"
	cat >"$root/etc/systemd/system/check.service" <<-END
		[Unit]
		Requires=multi-user.target
		After=multi-user.target

		[Service]
		ExecStart=/check/run
		WorkingDirectory=/check
		Environment=KALCOUNT_CHECK_GUEST=1 DEBIAN_FRONTEND=noninteractive
		StandardOutput=file:/dev/ttyS0
	END
	rm -f "$work_directory/disk.img"
	mke2fs -q -t ext4 -d "$root" "$work_directory/disk.img" 2G

	# Each boot has its own QEMU process, since the emulator's reset can hang.
	local boot_index
	for boot_index in 0 1; do
		echo "== boot $boot_index"
		timeout 15m qemu-system-x86_64 -accel tcg -cpu max -smp 4 -m 2G -nic none -display none -serial stdio -no-reboot \
			-drive "file=$work_directory/disk.img,format=raw,if=virtio" -kernel "$root/vmlinuz" -initrd "$root/initrd.img" \
			-append "root=/dev/vda rw console=ttyS0 quiet systemd.unit=check.service systemd.mask=serial-getty@ttyS0.service" </dev/null
	done | tee "$work_directory/console.log"
	! grep -q '^CHECK FAILED' "$work_directory/console.log" || exit 1
	grep -q '^CHECK PASSED' "$work_directory/console.log"
}

if [[ ! -v KALCOUNT_CHECK_GUEST ]]; then
	boot_guest "$@"
	exit
fi

# The rest runs at each boot of the guest, and follows the operators' pages in docs/.

readonly round_seconds=40 url=http://127.0.0.1:7380 tracing=/sys/kernel/tracing
readonly relays=(alice-1 alice-2 bob carol dave) collectors=(tally/tally keeper/keeper-a keeper/keeper-b)
readonly units=(kalcount-tally@tally kalcount-keeper@keeper-{a,b} "${relays[@]/#/kalcount-relay@}")
# The bytes of each event. The noise is far smaller, so a total divided by it gives the number of events.
readonly event_bytes=1000000
readonly event="{\"type\":\"exit_stream\",\"bytes_read\":$event_bytes}"

log_step() { echo "== $(date +%T) $*"; }

report_failure() {
	journalctl --no-pager --lines 150 --unit 'kalcount-*' --unit kalvane
	echo "CHECK FAILED at line $1"
	systemctl poweroff
}
trap '((BASH_SUBSHELL > 0)) || report_failure $LINENO' ERR

wait_until() {
	local deadline=$((SECONDS + 300))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || { "$@" && return; } || return
		sleep 1
	done
}

# run_on_collector ROLE/NAME ARGUMENT... runs a command as the collector's user, with its configuration.
run_on_collector() { sudo -u "kalcount-${1%/*}" kalcount "${@:2}" --config "/var/lib/kalcount-$1/config.toml"; }

create_network() {
	local index collector name
	for index in "${!collectors[@]}"; do
		collector=${collectors[index]}
		sudo -u "kalcount-${collector%/*}" kalcount init "${collector%/*}" --dir "/var/lib/kalcount-$collector" \
			--address "localhost:$((7300 + index))" --http-listen "127.0.0.1:$((7380 + index))"
	done
	kalcount network create --name kalvane --output network.toml /var/lib/kalcount-{tally,keeper}/*/entry.toml
	sudo -u kalcount-relay kalcount init relay --dir /var/lib/kalcount-relay/alice --count 2 \
		--network network.toml --operator alice --roles "guard exit"
	for name in bob carol dave; do
		sudo -u kalcount-relay kalcount init relay --dir "/var/lib/kalcount-relay/$name" \
			--network network.toml --operator "$name" --roles "guard exit"
	done
	kalcount roster add --roster roster.csv /var/lib/kalcount-relay/*/roster-line.csv
	cat >measurement.toml <<-END
		schedule = {round_duration = "${round_seconds}s", report_grace = "20s", publish_timeout = "10m", max_source_gap = "${round_seconds}s"}
		privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 1.0, max_colluding_fraction = 0.2}
		statistic = [{name = "bytes", event = "exit_stream", role = "exit", sum = ["bytes_read"], user_bound = 1}]
	END
	for collector in "${collectors[@]}"; do
		run_on_collector "$collector" network install network.toml
		run_on_collector "$collector" approve measurement.toml
		run_on_collector "$collector" approve roster.csv
	done
	# Only the first relay has a daemon.
	for name in "${relays[@]:1}"; do echo "source_mode = 'batch'" >>"/var/lib/kalcount-relay/$name/config.toml"; done
	configure_options
	systemctl enable --now "${units[@]}"
}

# Sets the keys that need more from the sandbox than the defaults do.
configure_options() {
	install -d -o kalcount-keeper -m 0700 /srv/round-keys
	echo "round_key_directory = '/srv/round-keys'" >>/var/lib/kalcount-keeper/keeper-a/config.toml
	install -D -m 0644 /dev/stdin /etc/systemd/system/kalcount-keeper@keeper-a.service.d/override.conf \
		<<<$'[Service]\nReadWritePaths=/srv/round-keys'
	printf '%s\n' "event_socket_group = 'kalcount-relay'" "metrics_listen = '127.0.0.1:7390'" \
		>>/var/lib/kalcount-relay/dave/config.toml
}

# Stands for the relay daemon: a source that stays connected to alice-1 through restarts, and stops at shutdown.
# Its sandbox leaves it only the run files to write.
start_relay_daemon() {
	useradd --system --groups kalcount-relay kalvane
	mkfifo --mode 0666 events.fifo
	cat >/etc/systemd/system/kalvane.service <<-END
		[Unit]
		After=kalcount-relay@alice-1.service
		[Service]
		User=kalvane
		ExecStart=sh -c 'exec kalcount send --continuous --socket /var/lib/kalcount-relay/alice-1/events.sock -- sed --unbuffered /^end/Q <>/check/events.fifo'
		ExecStop=sh -c 'echo end 1<>/check/events.fifo; tail --follow --sleep-interval 0.1 --pid \${MAINPID} /dev/null'
		ProtectSystem=strict
		ReadWritePaths=/var/lib/kalcount-relay/alice-1/events.sock.sources
		[Install]
		WantedBy=multi-user.target
	END
	systemctl enable --now kalvane
}

# check_status DIRECTORY. A relay reports the problem no_source unless a source has connected recently.
check_status() {
	[[ ! -S $1/events.sock ]] || kalcount send --socket "$1/events.sock" /dev/null || return
	kalcount status --config "$1/config.toml"
}

wait_until_healthy() {
	local directory
	for directory in /var/lib/kalcount-*/*; do wait_until check_status "$directory"; done
}

send_event() { sudo -u kalvane kalcount send --socket "/var/lib/kalcount-relay/$1/events.sock" -- echo "$event"; }

# Sends one event to each relay, as the relay daemon's user.
send_events() {
	echo "$event" 1<>events.fifo
	printf '%s\n' "${relays[@]:1}" | xargs -P 0 -n 1 "$0" send_event
}

# Sleeps until the next round has started, and prints its ID.
wait_for_next_round() {
	local start=$(((EPOCHSECONDS / round_seconds + 1) * round_seconds))
	sleep $((start + 1 - EPOCHSECONDS))
	date --utc --date "@$start" +%Y%m%dT%H%M%SZ
}

# check_round ID EVENTS_PER_RELAY. The measurement publishes only a round that includes every relay.
check_round() {
	wait_until curl --fail --silent --output round.result "$url/v1/rounds/$1/result"
	kalcount verify --network network.toml round.result
	kalcount results --url "$url" --network network.toml --round "$1" --format json |
		jq --monochrome-output --exit-status ".counters[] | select(.statistic == \"bytes\") | debug | .value / $event_bytes | round == $2 * ${#relays[@]}"
}

# Records kalcount's system calls that fail with EPERM (the filter), EACCES, EROFS or EAFNOSUPPORT. Workers are named exe.
# Call 233, epoll_ctl, fails with EPERM for every regular file that Go opens, and -1 is a signal handler's return.
trace_denials() {
	echo '(comm == "kalcount" || comm == "exe") && id != 233 && id != -1 && (ret == -1 || ret == -13 || ret == -30 || ret == -97)' \
		>$tracing/events/raw_syscalls/sys_exit/filter
	echo 1 >$tracing/events/raw_syscalls/sys_exit/enable
}

check_denials() {
	if grep -v '^#' $tracing/trace; then false; fi
	# The positive control is call 41, socket.
	systemd-run --wait --quiet --collect --property SystemCallFilter=~socket:EPERM kalcount results --url "$url" --network /check/network.toml || true
	grep --quiet 'NR 41 = -1' $tracing/trace
}

check_sandbox() {
	local unit process_id
	for unit in "${units[@]}"; do
		process_id=$(systemctl show --property MainPID --value "$unit")
		grep -q '^Seccomp:.2' "/proc/$process_id/status"
		grep -q '^Max open files  *52428[78]' "/proc/$process_id/limits"
		[[ $(<"/sys/fs/cgroup$(systemctl show --property ControlGroup --value "$unit")/memory.swap.max") == 0 ]]
		[[ $unit != kalcount-relay@* ]] || grep -qz clobberfree=1 "/proc/$process_id/environ"
	done
}

# Only the killed keeper may have failed, in both boots. Exceeding the stop timeout is a failure.
check_exits() { [[ $(journalctl --unit 'kalcount-*' | grep --count 'Failed with result') == 1 ]]; }

run_first_boot() {
	local restart_round upgrade_round
	log_step "install and set up"
	apt-get install -qq ./previous.deb
	create_network
	start_relay_daemon
	wait_until send_events
	wait_until_healthy
	check_sandbox

	log_step "restart a relay and kill a keeper during a round"
	restart_round=$(wait_for_next_round)
	send_events
	systemctl restart kalcount-relay@alice-1
	systemctl kill --kill-whom main --signal KILL kalcount-keeper@keeper-a
	send_events

	log_step "upgrade during a round"
	upgrade_round=$(wait_for_next_round)
	send_events
	apt-get install -qq --reinstall --allow-downgrades ./current.deb
	send_events
	check_round "$restart_round" 2
	check_round "$upgrade_round" 2
	check_sandbox

	log_step "reboot during a round"
	wait_for_next_round >reboot-round
	send_events
	check_denials
	# A reboot without the tally counts against max_source_gap. The emulator's takes most of a round.
	systemctl stop kalcount-tally@tally
	systemctl reboot
}

run_second_boot() {
	local node round
	check_round "$(<reboot-round)" 1

	log_step "back up and restore"
	for node in relay/bob keeper/keeper-b tally/tally; do
		sudo -u "kalcount-${node%/*}" kalcount backup --config "/var/lib/kalcount-$node/config.toml" --output "/tmp/${node#*/}.tar.gz"
		systemctl stop "kalcount-${node/\//@}"
		rm -r "/var/lib/kalcount-$node"
		sudo -u "kalcount-${node%/*}" kalcount restore --dir "/var/lib/kalcount-$node" "/tmp/${node#*/}.tar.gz"
		systemctl start "kalcount-${node/\//@}"
		# A relay enrolls once it has had a source. A round without it would be overdue until its expiry.
		[[ $node != relay/* ]] || wait_until send_event "${node#*/}"
	done
	wait_until send_events
	# The restored keeper has lost the keys of the rounds that are already described.
	wait_for_next_round
	wait_for_next_round
	round=$(wait_for_next_round)
	send_events
	check_round "$round" 1
	wait_until_healthy
	check_denials

	log_step "refuse a user outside the group, and a misspelled instance"
	if sudo -u nobody kalcount send --timeout 1s --socket /var/lib/kalcount-relay/bob/events.sock /dev/null; then false; fi
	if systemctl start kalcount-relay@bobb; then false; fi

	log_step "remove"
	systemctl stop kalvane
	apt-get remove -qq kalcount
	if pgrep --exact kalcount; then false; fi
	check_exits
	dpkg --purge kalcount
	if find /etc/systemd -type l -name 'kalcount-*' | grep .; then false; fi
	test -f /var/lib/kalcount-relay/bob/identity.key
	echo "CHECK PASSED"
	systemctl poweroff
}

if (($# > 0)); then
	trap - ERR
	"$@"
else
	trace_denials
	if [[ -e reboot-round ]]; then run_second_boot; else run_first_boot; fi
fi
