# Unknown outcomes that a gateway's caller could not retry (callers-7, callers-10)

An independent test of the clients found both.

**callers-7.** A transaction was applied, and its reply did not fit in the node's memory. A caller that had sent no id got "unknown" and no id. The Go client had made one, but gave it out only with an error.
`Result.RequestID` now gives it after a success too. The gateway could have made the id itself, but the client renews only its own ids when a cell finds their date wrong.
The test is `TestAnAppliedWriteWhoseReplyDoesNotFitNamesItsRequestID`.

**callers-10.** The message of an unknown outcome quoted an id of 20,000 bytes. gRPC sends messages as metadata, and Python's library turned that into RESOURCE_EXHAUSTED, which reads as a refusal.
The message now leaves out an id that is unfit for the header, and any other long text is cut too. The test is `TestAFailureFitsInTheMetadataOfAnyGRPCLibrary`.

Neither fix has a cost.
