# Two stray quotes dropped the rows between them

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** A listing of 100 relays gave 40, and one relay got another's roles and weight.

**Cause.** CSV quoting made 61 lines one cell, and truncating the operator hid it.

**Fix.** A cell with a line break is refused if it holds as many delimiters as a row does, and a public key where rows have one.

**Not chosen, or failed.** Refusing every line break in a cell would refuse ordinary notes from a spreadsheet.

**Cost.** None found. The first rule lacked the key, and refused a postal address on two lines.

**Test.** `TestStrayQuotesSwallowNoRow`.
