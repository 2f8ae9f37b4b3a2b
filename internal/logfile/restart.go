package logfile

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"
)

// A file list names the open files of a Follower for its successor, because a writer can stay in a rotated file. It is a salt and
// maxOpenFileCount salted hashes, oldest first, padded with random bytes. So it shows no rotation, which can depend on the events.
const (
	saltBytes     = 16
	fileHashBytes = 16
)

// hashFile includes birthTime, because a later file can get the same ID.
func hashFile(salt []byte, id fileID, birthTime time.Time) []byte {
	hash := sha256.Sum256(fmt.Append(nil, salt, id, birthTime.UnixNano()))
	return hash[:fileHashBytes]
}

// EncodeFileList returns the argument of a later Follower's AdoptFiles. Its length is constant.
func (f *Follower) EncodeFileList() []byte {
	list := make([]byte, saltBytes+maxOpenFileCount*fileHashBytes)
	rand.Read(list)
	for index, file := range f.files[max(len(f.files)-maxOpenFileCount, 0):] {
		if birthTime := getBirthTime(file.file); !birthTime.IsZero() {
			copy(list[saltBytes+index*fileHashBytes:], hashFile(list[:saltBytes], file.getID(), birthTime))
		}
	}
	return list
}

// AdoptFiles opens, at their ends, the files of list that are in the log's directory under any name. It reports whether there is
// one, which shows that list is of this log. Call it before the first Poll.
func (f *Follower) AdoptFiles(list []byte) (isOfThisLog bool, err error) {
	if len(list) < saltBytes || f.directory == nil {
		return false, nil
	}
	entries, err := f.directory.listNames(0)
	namesByHash := map[string]string{}
	for _, name := range entries {
		// Opening each file would look like a copy to the follower of another log.
		if id, _, _ := f.directory.getFileID(name); id != nil {
			namesByHash[string(hashFile(list[:saltBytes], *id, getBirthTimeAt(f.directory.file, name)))] = name
		}
	}
	for hash := range slices.Chunk(list[saltBytes:], fileHashBytes) {
		if name, isFound := namesByHash[string(hash)]; isFound && err == nil {
			isOfThisLog, err = true, f.adoptRotatedFile(name, list[:saltBytes], hash)
		}
	}
	return isOfThisLog, err
}

func (f *Follower) adoptRotatedFile(name string, salt, hash []byte) error {
	if id, _, _ := f.directory.getFileID(name); id == nil || f.isOpen(*id) || name == f.directory.logName {
		return nil
	}
	descriptor, err := f.directory.openName(name)
	if err != nil {
		return nil //nolint:nilerr // The file has just been removed, or has been given to another user.
	}
	file, err := newOpenFile(descriptor)
	if err != nil {
		return err
	}
	// A file that another process follows has become a log of its own.
	if !bytes.Equal(hash, hashFile(salt, file.getID(), getBirthTime(descriptor))) || f.lockFile(file) != nil {
		f.unlockFile(file)
		file.close()
		return nil
	}
	history := &fileHistory{name: name, hasBeenLog: true, isAdopted: true, mayBeWritten: true, fileActivity: fileActivity{isOwnOpenDue: true}}
	f.history.files[name], file.predecessor = history, &fileHistory{}
	f.attachFile(file, history)
	index := len(f.files)
	if f.hadFile {
		index--
	}
	f.files, file.isSuperseded = slices.Insert(f.files, index, file), true
	return file.skipToEnd()
}
