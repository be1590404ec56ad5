# A stranger had its forged events checked again for free under each page of its key documents

**How it showed.** In a room with more documents than it holds on to, a stranger offered a join on one forged event, and answered every request for documents with a further page. The event was checked under each of 256 pages,
and the stranger's budget was hardly touched. In any room with notaries, the same went for the pages themselves, with a thousand documents each that no notary had signed.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [Fetched signatures were paid for](fetched-signatures-were-not-charged.md) once, under the keys that the room had. Nobody paid for pages.

**Fix.** An event's checks under all pages count together, and past 16 they are paid for beforehand. It is tried again only under a page that has a key for it. Every page but the first is charged by its documents,
and waits while its server is out of budget.

**Test.** `exhausting::a_stranger_pays_for_each_page_of_documents_under_which_its_events_are_tried_again` and `a_stranger_pays_for_pages_of_documents_that_no_notary_has_signed`.

**Cost.** More than a megabyte of documents comes at the rate of its source's budget. By default that is 120,000 documents at once, and then 2,000 a second.
