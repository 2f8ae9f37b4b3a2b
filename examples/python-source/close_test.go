package pythonsource_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/tick/ticktest"
)

// runCoroutine runs body in an event loop, with a daemon's Source in the variable source.
func runCoroutine(t *testing.T, relay *ticktest.Relay, body string) {
	t.Helper()
	command, stderr := newSourceCommand(t, relay)
	script := "import asyncio, os, sys\nfrom kalcount_source import *\nasync def run_source():" +
		strings.ReplaceAll("\nsource = Source(sys.argv[1])\n"+body, "\n", "\n    ") + "\nasyncio.run(run_source())"
	command.Args = []string{"python3", "-B", "-c", script, relay.SocketPath}
	if err := command.Run(); err != nil {
		t.Errorf("%v: %s", err, stderr)
	}
}

func TestCloseFailsAfterACancellation(t *testing.T) {
	t.Parallel()
	for _, start := range []string{"pass", "closing = asyncio.create_task(source.close())"} {
		runCoroutine(t, ticktest.StartRelay(t, ticktest.Behavior{OmitAcks: true}), "source.send_event({})\n"+start+`
await asyncio.sleep(0)
while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks, timeout=0.1)
assert not await source.close(), "close has succeeded without a bye"`)
	}
}

func TestSourceRefusesOtherThreadsAndProcesses(t *testing.T) {
	t.Parallel()
	runCoroutine(t, ticktest.StartRelay(t, ticktest.Behavior{}), `def is_refused():
    try:
        source.send_event({})
    except RuntimeError:
        return True
    return False
if not (process_id := os.fork()):
    os._exit(not is_refused())
assert os.waitpid(process_id, 0)[1] == 0, "a child's event was accepted"
assert await asyncio.to_thread(is_refused), "a thread's event was accepted"
assert not is_refused() and not await source.close()`)
}

func TestEventThatCannotBeEncodedIsALoss(t *testing.T) {
	t.Parallel()
	runCoroutine(t, ticktest.StartRelay(t, ticktest.Behavior{}), `try:
    source.send_event({"value": object()})
    raise AssertionError("the event was accepted")
except TypeError:
    assert not await source.close(), "close reports no loss"`)
}

func TestGoodbyeAfterADiscardAwaitsTheStartOfItsTick(t *testing.T) {
	t.Parallel()
	runCoroutine(t, ticktest.StartRelay(t, ticktest.Behavior{}), `discarded_tick = source.send_event({})
source.discard_open_tick()
assert not await source.close() and source.has_bye
assert int(time.time()) > discarded_tick, "the goodbye's tick has not begun"`)
}

func TestUncountedTicksBeforeTheFirstEventAreNoLoss(t *testing.T) {
	t.Parallel()
	for _, hasEarlyEvent := range []string{"False", "True"} {
		runCoroutine(t, ticktest.StartRelay(t, ticktest.Behavior{}), "has_early_event = "+hasEarlyEvent+`
stream, parse_json = source._streams[0], json.loads
first_tick = source.send_event({}) if has_early_event else stream.start
json.loads = lambda line: parse_json(line.replace(b'"counted":true', b'"counted":false,"reason":"no round"'))
while stream.released < first_tick:
    await asyncio.sleep(0.01)
json.loads = parse_json
source.send_event({})
assert await source.close() != has_early_event, f"wrong result with {has_early_event=}"`)
	}
}

func TestSourceEncodesNonFiniteFloatsAsNull(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	runCoroutine(t, relay, `source.send_event({"NaN": [float("nan"), float("inf")]})
assert await source.close()`)
	if actual, expected := relay.GetRecord().Events, []string{`{"NaN":[null,null]}`}; !slices.Equal(actual, expected) {
		t.Errorf("events are %q, expected %q", actual, expected)
	}
}

func TestProgramDeclaresALossOnlyIfItsLastLineIsAPartOfAnEvent(t *testing.T) {
	t.Parallel()
	for lastLine, isTorn := range map[string]bool{`{"a":`: true, `{"a":{}`: true, "{": true, `{main} {"a`: true, "{main} done": false, "{main}": false, `{"a":1,}`: false, `{"a":"}`: true} {
		t.Run(lastLine, func(t *testing.T) {
			t.Parallel()
			relay := ticktest.StartRelay(t, ticktest.Behavior{})
			command, stderr := newSourceCommand(t, relay)
			command.Stdin = strings.NewReader("{}\n" + lastLine)
			err := command.Run()
			if r := relay.GetRecord(); err == nil || (r.GapCount > 0) != isTorn || r.GoodbyeCount != 1 || strings.Contains(stderr.String(), "within an event") != isTorn {
				t.Errorf("error is %v, stderr is %q and record is %+v, expected a goodbye, and a gap: %t", err, stderr, r, isTorn)
			}
		})
	}
}

func TestRefusedEventIsDeclaredLost(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]string{
		"thread":  "await asyncio.to_thread(send_event)",
		"process": "if not os.fork():\n    send_event()\n    os._exit(0)\nos.wait()",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := ticktest.StartRelay(t, ticktest.Behavior{})
			runCoroutine(t, relay, `def send_event():
    with contextlib.suppress(RuntimeError):
        source.send_event({})
`+call+`
assert not await source.close(), "close has succeeded after a refused event"`)
			if record := relay.GetRecord(); record.GapCount == 0 || record.GoodbyeCount != 1 {
				t.Errorf("record is %+v, expected a gap and a goodbye", record)
			}
		})
	}
}

func TestSourceFollowsItsEventLoopToAnotherThread(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	command, stderr := newSourceCommand(t, relay)
	command.Args = []string{"python3", "-B", "-c", `from kalcount_source import *
async def create_source():
    return Source(sys.argv[1])
loop = asyncio.new_event_loop()
source = loop.run_until_complete(create_source())
source.send_event({"a": 1})
threading.Thread(target=loop.run_forever, daemon=True).start()
loop.call_soon_threadsafe(source.send_event, {"a": 2})
assert asyncio.run_coroutine_threadsafe(source.close(), loop).result()`, relay.SocketPath}
	err := command.Run()
	if actual, expected := relay.GetRecord().Events, []string{`{"a":1}`, `{"a":2}`}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("error is %v, stderr is %q and events are %q, expected %q", err, stderr, actual, expected)
	}
}
