# A repair could not be copied

**How it showed.** The page collapsed spaces. It and the terminal wrote invisible characters in a form that is no JSON.

**Found by.** A model that tested the inspector in a browser.

**Cause.** JSON was shown as any other text is.

**Fix.** Both use JSON's own escapes, and the page keeps spaces.

**Test.** "a repair can be copied from the page and from the terminal", in `tools/inspector/all-clear.test.js`.

**Cost.** None.
