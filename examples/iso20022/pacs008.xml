<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>MSG-0042</MsgId>
      <CreDtTm>2025-01-05T09:30:00</CreDtTm>
      <NbOfTxs>3</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>INV-771</EndToEndId><UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">849.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>First Debtor</Nm></Dbtr>
      <DbtrAcct><Id><IBAN>NL91ABNA0417164300</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>BANKNL2A</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>BANKDEFF</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>First Creditor</Nm><CtctDtls><EmailAdr>billing@example.org</EmailAdr></CtctDtls></Cdtr>
      <CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>TX-2</TxId></PmtId>
      <IntrBkSttlmAmt Ccy="GBP">1250.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Second Debtor</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>BANKNL2A</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt>
        <FinInstnId><ClrSysMmbId><ClrSysId><Cd>GBDSC</Cd></ClrSysId><MmbId>123456</MmbId></ClrSysMmbId></FinInstnId>
      </CdtrAgt>
      <Cdtr><Nm>Second Creditor</Nm></Cdtr>
      <CdtrAcct><Id><Othr><Id>98765432</Id></Othr></Id></CdtrAcct>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>TX-3</TxId></PmtId>
      <IntrBkSttlmAmt Ccy="USD">90.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Third Debtor</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>BANKNL2A</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt>
        <FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021000021</MmbId></ClrSysMmbId></FinInstnId>
      </CdtrAgt>
      <Cdtr><Nm>Third Creditor</Nm><CtctDtls><PhneNb>+44-2079460789</PhneNb></CtctDtls></Cdtr>
      <CdtrAcct><Id><Othr><Id>48120937</Id></Othr></Id></CdtrAcct>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
