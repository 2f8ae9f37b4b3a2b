package worker

import (
	"testing"
	"testing/fstest"
)

func TestOnlyUsableUnencryptedSwapIsFound(t *testing.T) {
	const header = "Filename\t\t\t\tType\t\tSize\t\tUsed\t\tPriority\n"
	const partition = header + "/dev/sda2                               partition\t8388604\t\t0\t\t-2\n"
	for name, test := range map[string]struct {
		files    map[string]string
		expected string
	}{
		"no swap":   {map[string]string{"proc/swaps": header}, ""},
		"partition": {map[string]string{"proc/swaps": partition}, "/dev/sda2"},
		"zram":      {map[string]string{"proc/swaps": header + "/dev/zram0   partition\t1\t0\t100\n"}, ""},
		"dm-crypt":  {map[string]string{"proc/swaps": partition, "sys/dev/block/8:2/dm/uuid": "CRYPT-PLAIN-swap"}, ""},
		"volume on dm-crypt": {map[string]string{
			"proc/swaps": partition, "sys/dev/block/8:2/dm/uuid": "LVM-a", "sys/dev/block/8:2/slaves/dm-0/dm/uuid": "CRYPT-LUKS2-b",
		}, ""},
		"volume partly on dm-crypt": {map[string]string{
			"proc/swaps": partition, "sys/dev/block/8:2/slaves/dm-0/dm/uuid": "CRYPT-LUKS2-b", "sys/dev/block/8:2/slaves/sdb/size": "1",
		}, "/dev/sda2"},
		"cgroup without swap": {map[string]string{"proc/swaps": partition, "proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/memory.swap.max": "0\n"}, ""},
		"cgroup with swap":    {map[string]string{"proc/swaps": partition, "proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.swap.max": "max\n"}, "/dev/sda2"},
	} {
		root := fstest.MapFS{}
		for path, content := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		if actual := searchSwapAreas(root, func(string) string { return "8:2" }); actual != test.expected {
			t.Errorf("%s: the swap area is %q, expected %q", name, actual, test.expected)
		}
	}
}
