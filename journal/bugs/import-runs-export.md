# A feeder's file could overwrite files and load a library

**How it showed.** `Export,Voltages,/path/mine.csv` in a script replaced that file, and `"UserModel"=...` had OpenDSS try to load a library.

**Cause.** The staged copy blanked lines that matched patterns. OpenDSS also takes commas, five kinds of quotes, abbreviations,
variables and positions, so most spellings passed. A second way in was found while mending this: fairvolt's own commands held
elements' names in double quotes or none, so a name such as `(p" usermodel="x)` set a property.

**Fix.** OpenDSS no longer reads a script. `opendss/script.py` splits each line, spells out its names by OpenDSS's own lists, and sends
what `harmless.py` lists, with each value quoted anew. A flaw in the splitter can then misread a feeder, but cannot let anything else through.
The class of a continuation line is asked of OpenDSS. Solution modes other than a power flow are never set, since harmonics and AutoAdd write files.
The same change follows `Compile` and `cd` into their folder, expands variables, and ends a line at any `!`.

**Test.** `tests/opendss/test_hostile_scripts.py`. It also holds the splitter to OpenDSS's parser on 20,000 random lines.

**Wrong guess.** `Class.name.property=value` looked safe to pass on once quoted. OpenDSS rebuilds that line with double quotes around the
value, so a value can break out. It is sent as `Set object=` and a continuation line.
