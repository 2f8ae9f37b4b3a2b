package textfile

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// fieldChecker finds the first key of a document for which the target has no field. The decoder's strict mode would
// copy the whole document for every such key before it returned.
type fieldChecker struct {
	name   string
	parser unstable.Parser
	// fields caches the result of listFields.
	fields map[reflect.Type]map[string]reflect.Type
}

// checkFields takes linear time. It leaves syntax errors and values of a wrong type to the decoder.
func checkFields(name string, text []byte, target reflect.Type) (err error) {
	c := fieldChecker{name: name, fields: map[reflect.Type]map[string]reflect.Type{}}
	c.parser.Reset(text)
	var sectionPath []string
	for section := target; err == nil && c.parser.NextExpression(); {
		if expression := c.parser.Expression(); expression.Kind == unstable.KeyValue {
			err = c.checkValue(expression, section, sectionPath)
		} else {
			section, sectionPath, err = c.resolveKey(expression, target, nil)
		}
	}
	return err
}

// checkValue checks the keys of a key-value pair, an inline table or an array, which decodes into target at path.
func (c *fieldChecker) checkValue(value *unstable.Node, target reflect.Type, path []string) (err error) {
	if value.Kind == unstable.KeyValue {
		if target, path, err = c.resolveKey(value, target, path); err != nil {
			return err
		}
		return c.checkValue(value.Value(), target, path)
	}
	for children := value.Children(); err == nil && children.Next(); {
		err = c.checkValue(children.Node(), target, path)
	}
	return err
}

// resolveKey returns the type and the path of the dotted key of expression, within target at path.
func (c *fieldChecker) resolveKey(expression *unstable.Node, target reflect.Type, path []string) (reflect.Type, []string, error) {
	parts, first := getKeyParts(expression)
	path = append(path, parts...)
	for _, part := range parts {
		for slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Array}, target.Kind()) {
			target = target.Elem()
		}
		switch target.Kind() {
		case reflect.Map:
			target = target.Elem()
		case reflect.Struct:
			if target = c.listFields(target)[strings.ToLower(part)]; target == nil {
				return nil, nil, fmt.Errorf("%s:%d: unknown key %.80q", c.name, c.parser.Shape(first.Raw).Start.Line, strings.Join(path, "."))
			}
		}
	}
	return target, path, nil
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
