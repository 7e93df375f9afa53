# C12. An exported CSV would be misread by a spreadsheet

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** It had no byte-order mark, so accented keys depend on the spreadsheet's guess, and a version such as 3-5024 may be read as a date. Nobody opened it in one.

**Cause.** One CSV served both programs and spreadsheets.

**Fix.** The console's export has a byte-order mark, and an apostrophe before each version. `report --format csv` is as it was, since either change would break the programs that read it.

**Cost.** One more parameter of the export.

**Test.** `test_an_export_opens_in_a_spreadsheet_as_it_is` in tests/api/test_console.py.
