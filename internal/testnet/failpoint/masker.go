package failpoint

import (
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/vector"
)

// WrapMasker bounds the concurrent child processes that create layers. All relays need one when the enroll window
// opens, and their threads could exceed the 32,768 process IDs of a default Linux kernel.
func (n *Node) WrapMasker(inner node.Masker) node.Masker { return &masker{inner, n} }

type masker struct {
	node.Masker
	owner *Node
}

func (m *masker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	m.owner.shape.Store(request.Shape)
	injector := m.owner.injector
	if !confine.CanEraseHeap() {
		injector.workerSlots <- struct{}{}
		defer func() { <-injector.workerSlots }()
	}
	return m.Masker.CreateLayer(request, output)
}
