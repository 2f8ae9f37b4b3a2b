package migrate

import (
	"slices"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// MovePartLogs moves the logs of LegacyPartDirectory beside the round keys. The keeper deletes the logs that no round needs.
func MovePartLogs(store node.Store, keys node.RoundKeys) error {
	names, err := store.List(LegacyPartDirectory)
	if err != nil {
		return err
	}
	for _, name := range names {
		id, err := protocol.ParseRoundID(name)
		if err != nil {
			continue
		}
		path := LegacyPartDirectory + "/" + name
		times, isFound, err := findRoundTimes(store, keys, id)
		if isFound {
			err = node.ImportPartLog(keys, times, func(visit func(int64, []byte)) (node.Log, error) { return store.OpenLog(path, visit) })
		}
		if err == nil {
			err = store.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findRoundTimes takes the times of a round from its key, or else from its record.
func findRoundTimes(store node.Store, keys node.RoundKeys, id protocol.RoundID) (_ protocol.Times, isFound bool, _ error) {
	infos, err := keys.List()
	if err != nil {
		return protocol.Times{}, false, err
	}
	if index := slices.IndexFunc(infos, func(info node.RoundKeyInfo) bool { return info.Times.ID == id }); index >= 0 {
		return infos[index].Times, true, nil
	}
	var record roundRecord
	isFound, err = loadFile(store, recordDirectory+"/"+id.String(), &record)
	return record.Times, isFound, err
}
