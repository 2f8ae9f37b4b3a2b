package addresstable

// fanout is the number of keys in a node, which fill one or two cache lines.
const fanout = 16

// searchTree is a static B-tree over keys that ascend from 0, in blocks of fanout. Level 0 holds the first key of each block,
// and each further level every fanout-th key of the previous one. See journal/address-tables.md.
type searchTree[Key uint32 | uint64] [][]Key

func newSearchTree[Key uint32 | uint64](keyCount int, getKey func(index int) Key) (tree searchTree[Key]) {
	for stride := fanout; stride < keyCount; stride *= fanout {
		level := make([]Key, (keyCount+stride-1)/stride)
		for index := range level {
			level[index] = getKey(index * stride)
		}
		tree = append(tree, level)
	}
	return tree
}

// findBlock returns the index of the first key of the last block that starts at or below limit.
func (t searchTree[Key]) findBlock(limit Key) (index int) {
	for level := len(t) - 1; level >= 0; level-- {
		node := t[level][index*fanout:]
		index = index*fanout - 1
		for _, key := range node[:min(len(node), fanout)] {
			index += convertBool(key <= limit)
		}
	}
	return index * fanout
}

// convertBool compiles to code without a branch, which the processor would mispredict.
func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}
