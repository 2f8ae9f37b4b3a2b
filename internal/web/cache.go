package web

import (
	"container/list"
	"sync"
)

const (
	// maxCacheSize is for downloads. Pages have maxPageCacheSize of their own, which slow downloads cannot pin.
	maxCacheSize, maxPageCacheSize = 14 << 20, 2 << 20
	// entryOverhead approximates the memory of an entry besides its key and data.
	entryOverhead = 256
	// unsharedKey is the key of a body that no other request can ask for. It counts towards the size only until its release.
	unsharedKey = ""
)

// cachedBody is a response body. All requests for it share one copy.
type cachedBody struct {
	key string
	bodyPart
	// readerCount is the number of responses in progress. idleElement is set if and only if it is 0.
	readerCount int
	idleElement *list.Element
}

func (b *cachedBody) getSize() int { return len(b.key) + len(b.nextLink) + cap(b.data) + entryOverhead }

// bodyCache is a least-recently-used cache that never evicts a body while it is being sent, so that its size also
// covers the memory that slow clients hold. If callers test isFull before insert, the size exceeds maxSize by at
// most one body per concurrent caller.
type bodyCache struct {
	mutex   sync.Mutex
	bodies  map[string]*cachedBody
	idle    list.List
	size    int
	maxSize int
}

func newBodyCache(maxSize int) *bodyCache {
	return &bodyCache{bodies: map[string]*cachedBody{}, maxSize: maxSize}
}

// acquire pins and returns the body with the given key, or returns nil.
func (c *bodyCache) acquire(key string) *cachedBody {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	body := c.bodies[key]
	if body == nil {
		return nil
	}
	body.readerCount++
	if body.idleElement != nil {
		c.idle.Remove(body.idleElement)
		body.idleElement = nil
	}
	return body
}

// insert adds and pins a body. The cache must not hold key.
func (c *bodyCache) insert(key string, part bodyPart) *cachedBody {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	body := &cachedBody{key: key, bodyPart: part, readerCount: 1}
	if key != unsharedKey {
		c.bodies[key] = body
	}
	c.size += body.getSize()
	c.evictIdle()
	return body
}

// release undoes one acquire or insert.
func (c *bodyCache) release(body *cachedBody) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	body.readerCount--
	if body.key == unsharedKey {
		c.size -= body.getSize()
	} else if body.readerCount == 0 {
		body.idleElement = c.idle.PushBack(body)
		c.evictIdle()
	}
}

// isFull reports whether the pinned bodies alone exceed maxSize.
func (c *bodyCache) isFull() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size > c.maxSize
}

func (c *bodyCache) evictIdle() {
	for c.size > c.maxSize && c.idle.Len() > 0 {
		body := c.idle.Remove(c.idle.Front()).(*cachedBody)
		delete(c.bodies, body.key)
		c.size -= body.getSize()
	}
}
