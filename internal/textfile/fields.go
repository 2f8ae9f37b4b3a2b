package textfile

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// fieldChecker finds the first key of a document for which the target has no field, or that respells an earlier key. The
// decoder's strict mode would copy the whole document for every unknown key before it returned. It also maps keys that differ
// by letter case to one field and keeps the last, so [[Keeper]] would discard every [[keeper]] before it.
type fieldChecker struct {
	name   string
	parser unstable.Parser
	// fields caches the result of listFields.
	fields map[reflect.Type]map[string]reflect.Type
}

// documentKey is a key of the document, or its root.
type documentKey struct {
	parent   *documentKey
	spelling string
	// target is the type that the key's value decodes into.
	target reflect.Type
	// children holds the keys so far of the key's table, or of the latest table of its array. A struct's are in lower case.
	children map[string]*documentKey
}

func (k *documentKey) listPath() (path []string) {
	for key := k; key.parent != nil; key = key.parent {
		path = append(path, key.spelling)
	}
	slices.Reverse(path)
	return path
}

// checkFields takes linear time. It leaves syntax errors and values of a wrong type to the decoder.
func checkFields(name string, text []byte, target reflect.Type) (err error) {
	c := fieldChecker{name: name, fields: map[reflect.Type]map[string]reflect.Type{}}
	c.parser.Reset(text)
	root := &documentKey{target: target}
	for section := root; err == nil && c.parser.NextExpression(); {
		expression := c.parser.Expression()
		if expression.Kind == unstable.KeyValue {
			err = c.checkValue(expression, section)
		} else if section, err = c.resolveKey(expression, root); err == nil && expression.Kind == unstable.ArrayTable {
			clear(section.children)
		}
	}
	return err
}

// checkValue checks the keys of a key-value pair in the table of key, or of an inline table or array that is its value.
func (c *fieldChecker) checkValue(value *unstable.Node, key *documentKey) (err error) {
	if value.Kind == unstable.KeyValue {
		if key, err = c.resolveKey(value, key); err != nil {
			return err
		}
		return c.checkValue(value.Value(), key)
	}
	clear(key.children)
	for children := value.Children(); err == nil && children.Next(); {
		err = c.checkValue(children.Node(), key)
	}
	return err
}

// resolveKey returns the dotted key of expression within the table of key.
func (c *fieldChecker) resolveKey(expression *unstable.Node, key *documentKey) (*documentKey, error) {
	parts, first := getKeyParts(expression)
	for index, part := range parts {
		lookupName, target := c.findField(key.target, part)
		if target == nil {
			path := strings.Join(append(key.listPath(), parts[index:]...), ".")
			return nil, fmt.Errorf("%s:%d: unknown key %.80q", c.name, c.parser.Shape(first.Raw).Start.Line, path)
		}
		if key.children == nil {
			key.children = map[string]*documentKey{}
		}
		if key.children[lookupName] == nil {
			key.children[lookupName] = &documentKey{parent: key, spelling: part, target: target}
		}
		if key = key.children[lookupName]; key.spelling != part {
			return nil, fmt.Errorf("%s:%d: %.80q differs from %.80q only by letter case: use one spelling",
				c.name, c.parser.Shape(first.Raw).Start.Line, part, key.spelling)
		}
	}
	return key, nil
}

// findField returns the name by which the decoder looks up key in table, and the type of its value or nil.
// The keys of a map are names that the user chose, so their letter case counts.
func (c *fieldChecker) findField(table reflect.Type, key string) (lookupName string, target reflect.Type) {
	for slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Array}, table.Kind()) {
		table = table.Elem()
	}
	switch table.Kind() {
	case reflect.Map:
		return key, table.Elem()
	case reflect.Struct:
		lookupName = strings.ToLower(key)
		return lookupName, c.listFields(table)[lookupName]
	}
	return key, table
}

// listFields returns the types of a struct's fields by their keys in lower case, with embedded structs flattened.
func (c *fieldChecker) listFields(table reflect.Type) map[string]reflect.Type {
	if c.fields[table] == nil {
		c.fields[table] = map[string]reflect.Type{}
		for _, field := range reflect.VisibleFields(table) {
			if key, _, _ := strings.Cut(field.Tag.Get("toml"), ","); field.IsExported() && !field.Anonymous && key != "-" {
				c.fields[table][strings.ToLower(cmp.Or(key, field.Name))] = field.Type
			}
		}
	}
	return c.fields[table]
}
